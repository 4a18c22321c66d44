"""Merkle trees and proofs, as in RFC 6962."""

import hashlib
from collections.abc import Sequence

PAGE_SIZE = 128


def hash_leaf(text: str) -> bytes:
    return hashlib.sha256(b"\0" + text.encode()).digest()


def hash_children(left: bytes, right: bytes) -> bytes:
    return hashlib.sha256(b"\1" + left + right).digest()


def find_split(size: int) -> int:
    """Return the largest power of two below size, which must be at least 2."""
    return 1 << ((size - 1).bit_length() - 1)


class Tree:
    """Computes the root and proofs of any prefix of leaves.

    Proofs are unique, so a holder of the whole log verifies one by comparison.
    """

    def __init__(self, leaves: Sequence[str]) -> None:
        self._roots = {(i, i + 1): hash_leaf(text) for i, text in enumerate(leaves)}

    def compute_root(self, start: int, end: int) -> bytes:
        if start == end:
            return hashlib.sha256().digest()
        if (start, end) not in self._roots:
            middle = start + find_split(end - start)
            self._roots[start, end] = hash_children(
                self.compute_root(start, middle), self.compute_root(middle, end)
            )
        return self._roots[start, end]

    def prove_consistency(self, old_size: int, new_size: int) -> list[bytes]:
        if old_size == 0:
            return []
        proof, start, end = [], 0, new_size
        while end != old_size:
            middle = start + find_split(end - start)
            if old_size <= middle:
                proof.append(self.compute_root(middle, end))
                end = middle
            else:
                proof.append(self.compute_root(start, middle))
                start = middle
        if start > 0:
            proof.append(self.compute_root(start, end))
        return proof[::-1]

    def prove_page(self, index: int, size: int) -> list[bytes]:
        """Return the inclusion proof of the page that contains the leaf at index."""
        proof, start, end = [], 0, size
        while end - start > PAGE_SIZE:
            middle = start + find_split(end - start)
            if index < middle:
                proof.append(self.compute_root(middle, end))
                end = middle
            else:
                proof.append(self.compute_root(start, middle))
                start = middle
        return proof[::-1]
