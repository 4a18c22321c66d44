"""Checks proofs over several pages against the definitions in RFC 6962."""

from base64 import b64encode
from hashlib import sha256

import pytest
from cirrus_pool import VerificationError
from cirrus_pool.merkle import PAGE_SIZE, Tree, verify_consistency, verify_page


def find_split(leaves):
    return max(2**power for power in range(20) if 2**power < len(leaves))


def compute_root(leaves):
    if len(leaves) == 1:
        return sha256(b"\0" + leaves[0].encode()).digest()
    split = find_split(leaves)
    return sha256(
        b"\1" + compute_root(leaves[:split]) + compute_root(leaves[split:])
    ).digest()


def prove_page(leaves, start):
    if len(leaves) <= PAGE_SIZE:
        return []
    split = find_split(leaves)
    if start < split:
        return [
            *prove_page(leaves[:split], start),
            b64encode(compute_root(leaves[split:])),
        ]
    return [
        *prove_page(leaves[split:], start - split),
        b64encode(compute_root(leaves[:split])),
    ]


@pytest.mark.parametrize("size", [1, 128, 129, 256, 385, 700])
def test_each_page_verifies_until_it_is_altered(size):
    leaves = [str(index) for index in range(size)]
    tree = Tree(size, compute_root(leaves))
    for page_index, start in enumerate(range(0, size, PAGE_SIZE)):
        page, proof = leaves[start : start + PAGE_SIZE], prove_page(leaves, start)
        verify_page(tree, page_index, page, proof)
        for altered in (page[:-1], [*page[:-1], "forged"]):
            with pytest.raises(VerificationError):
                verify_page(tree, page_index, altered, proof)


def test_forked_log_is_refused():
    newer, proof = Tree(3, compute_root("abc")), [b64encode(compute_root("c"))]
    verify_consistency(Tree(2, compute_root("ab")), newer, proof)
    for fork in ("ax", "axc"):
        with pytest.raises(VerificationError):
            verify_consistency(Tree(len(fork), compute_root(fork)), newer, proof)
