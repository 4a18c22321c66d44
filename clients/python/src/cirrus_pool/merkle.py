"""Verifies signed checkpoints and the Merkle proofs of RFC 6962."""

import hashlib
from base64 import b64decode
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .errors import VerificationError

PAGE_SIZE = 128
KEY_HASH_LENGTH = 4


@dataclass(frozen=True, order=True)
class Tree:
    """The first `size` entries of the pool log."""

    size: int = 0
    root: bytes = b""


def open_checkpoint(note: str, pool_key: str) -> Tree:
    """Return the tree of a checkpoint that `pool_key` signed."""
    pool_id, _, encoded_key = pool_key.split("+", 2)
    text, _, signature_line = note.rpartition("\n\n")
    try:
        # The key's first byte names the algorithm.
        key = Ed25519PublicKey.from_public_bytes(b64decode(encoded_key)[1:])
        key.verify(
            b64decode(signature_line.split(" ")[-1])[KEY_HASH_LENGTH:],
            f"{text}\n".encode(),
        )
    except (InvalidSignature, ValueError) as error:
        raise VerificationError(
            f"the checkpoint is not signed by pool {pool_id}; if the exchange was "
            "restored under a new pool ID, ask its operator for the new pool_key"
        ) from error
    _, size, root = text.split("\n")[:3]
    return Tree(int(size), b64decode(root))


def verify_consistency(first: Tree, second: Tree, proof: list[str]) -> None:
    """Check that the smaller tree is a prefix of the larger one."""
    older, newer = sorted([first, second])
    hashes = [b64decode(encoded) for encoded in proof]

    def compute_roots(start: int, end: int) -> tuple[bytes, bytes]:
        if end == older.size:
            root = older.root if start == 0 else _pop_hash(hashes)
            return root, root
        split, sibling = start + _find_split(end - start), _pop_hash(hashes)
        if older.size <= split:
            old_root, new_root = compute_roots(start, split)
            return old_root, _hash_node(new_root, sibling)
        old_root, new_root = compute_roots(split, end)
        return _hash_node(sibling, old_root), _hash_node(sibling, new_root)

    if older.size > 0 and compute_roots(0, newer.size) != (older.root, newer.root):
        raise VerificationError(
            f"version {newer.size} does not extend version {older.size}"
        )


def verify_page(
    tree: Tree, page_index: int, leaves: list[str], proof: list[str]
) -> None:
    """Check that `leaves` are the whole page at `page_index` of `tree`."""
    hashes = [b64decode(encoded) for encoded in proof]
    page = range(tree.size)[page_index * PAGE_SIZE :][:PAGE_SIZE]

    def compute_root(start: int, end: int) -> bytes:
        if end - start == 1:
            return hashlib.sha256(b"\0" + leaves[start - page.start].encode()).digest()
        split = start + _find_split(end - start)
        if page.stop <= split:
            sibling = _pop_hash(hashes)
            return _hash_node(compute_root(start, split), sibling)
        left = _pop_hash(hashes) if split <= page.start else compute_root(start, split)
        return _hash_node(left, compute_root(split, end))

    if not page or len(leaves) != len(page) or compute_root(0, tree.size) != tree.root:
        raise VerificationError(f"page {page_index} is not part of version {tree.size}")


def _find_split(size: int) -> int:
    return 1 << ((size - 1).bit_length() - 1)


def _hash_node(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()


def _pop_hash(hashes: list[bytes]) -> bytes:
    if not hashes:
        raise VerificationError("the Merkle proof is too short")
    return hashes.pop()
