"""Maintains a profile directory: its certificate, and what it knows of the pool."""

import contextlib
import json
from base64 import b64encode
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey

from .errors import CirrusError
from .files import replace_file
from .merkle import Tree, open_checkpoint, verify_consistency
from .transport import (
    FORMAT_VERSION,
    RETRY_TIMEOUT_SECONDS,
    Message,
    Transport,
    read_document,
)


class PoolState:
    """The tables, storage nodes and newest checkpoint that a profile has seen.

    It lets a pinned read start without coordinators, and exposes a rolled-back pool.
    The Go client uses the same file.
    """

    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        transport.refresh_addresses = self.refresh_directory
        self.pool_id = transport.profile["pool_key"].partition("+")[0]
        self.trusted = Tree()
        self.directory: Message = {}
        self._checkpoint = ""
        self._path = transport.directory / f"{self.pool_id}.state.json"
        with contextlib.suppress(FileNotFoundError):
            saved = read_document(self._path)
            self._set_directory(saved["directory"])
            if saved["checkpoint"]:
                self.verify_checkpoint({"note": saved["checkpoint"], "proof": []})

    def refresh_directory(self, timeout: float) -> None:
        """Fetch the tables and the nodes' addresses from the coordinators."""
        directory = self.transport.call_leader("get-directory", {}, timeout)
        self._set_directory(directory)
        addresses = [node["address"] for node in directory["coordinators"]]
        if addresses != self.transport.profile["coordinators"]:
            self.transport.profile["coordinators"] = addresses
            self._save_file(
                "profile.json", json.dumps(self.transport.profile, indent=2)
            )

    def verify_checkpoint(self, response: Message) -> Tree:
        """Return the tree of a response to a request with `trusted` as known_version."""
        tree = open_checkpoint(response["note"], self.transport.profile["pool_key"])
        verify_consistency(self.trusted, tree, response["proof"] or [])
        if tree.size > self.trusted.size:
            self.trusted, self._checkpoint = tree, response["note"]
        return tree

    def fetch_latest_tree(self, timeout: float = RETRY_TIMEOUT_SECONDS) -> Tree:
        """Return the verified tree of the newest version."""
        request = {"known_version": self.trusted.size}
        return self.verify_checkpoint(
            self.transport.call_leader("get-latest", request, timeout)
        )

    def fetch_tree(self, size: int) -> Tree:
        """Return the verified tree of a version."""
        request = {"version": size, "known_version": self.trusted.size}
        tree = self.verify_checkpoint(
            self.transport.call_storage("get-checkpoint", request)
        )
        if tree.size != size:
            raise CirrusError(
                f"received version {tree.size}; expected {size}", "invalid"
            )
        return tree

    def save_state(self) -> None:
        """Record the directory and the newest checkpoint in the profile."""
        state = {
            "format_version": FORMAT_VERSION,
            "checkpoint": self._checkpoint,
            "directory": self.directory,
        }
        self._save_file(self._path.name, json.dumps(state))

    def renew_certificate_if_due(self) -> None:
        """Replace the certificate once half of its validity has passed."""
        directory, now = self.transport.directory, datetime.now(UTC)
        certificate = x509.load_pem_x509_certificate(
            (directory / "certificate.pem").read_bytes()
        )
        if (
            certificate.not_valid_after_utc - now
            > now - certificate.not_valid_before_utc
        ):
            return
        key = serialization.load_pem_private_key(
            (directory / "key.pem").read_bytes(), None
        )
        assert isinstance(key, EllipticCurvePrivateKey)
        request = x509.CertificateSigningRequestBuilder(x509.Name([])).sign(
            key, hashes.SHA256()
        )
        encoded = b64encode(request.public_bytes(serialization.Encoding.DER)).decode()
        issued = self.transport.call_leader(
            "renew-certificate", {"certificate_request": encoded}
        )
        self._save_file("certificate.pem", issued["pem"])

    def _set_directory(self, directory: Message) -> None:
        self.directory = {
            name: directory[name] or [] for name in ("tables", "storage_nodes")
        }
        self.transport.storage_addresses = [
            node["address"] for node in self.directory["storage_nodes"]
        ]

    def _save_file(self, name: str, text: str) -> None:
        # Jobs often mount their profile read-only.
        with contextlib.suppress(OSError):
            replace_file(
                self.transport.directory / name, text.encode(), is_durable=True
            )
