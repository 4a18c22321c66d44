"""A small history that keeps every promise. Tests change it to break one."""

import base64
import hashlib
import json

from .. import notes
from ..merkle import Tree

SECRET_SCALAR, ROTATED_SCALAR = 123456789, 987654321
VALIDATORS = [f"site-{index}" for index in range(8)]
COST = {"micro_epsilon": 1_000_000}


def encode_base64(data):
    return base64.b64encode(data).decode()


def derive_point(scalar):
    return notes.encode_point(notes.multiply_point(scalar, notes.BASE_POINT))


def derive_pool_key(secret_scalar):
    return "pool+00000000+" + encode_base64(b"\1" + derive_point(secret_scalar))


POOL_KEY = derive_pool_key(SECRET_SCALAR)


def sign_message(message, secret_scalar):
    nonce = int.from_bytes(hashlib.sha256(message).digest())
    commitment = derive_point(nonce)
    challenge = notes.hash_to_scalar(commitment + derive_point(secret_scalar) + message)
    scalar = (nonce + challenge * secret_scalar) % notes.ORDER
    return commitment + scalar.to_bytes(32, "little")


def sign_checkpoint(leaves, secret_scalar=SECRET_SCALAR):
    root = Tree(leaves).compute_root(0, len(leaves))
    text = f"pool\n{len(leaves)}\n{encode_base64(root)}\n"
    signature = bytes(4) + sign_message(text.encode(), secret_scalar)
    return f"{text}\n— pool {encode_base64(signature)}\n"


def build_release(release_id, **fields):
    return {
        "site": "site-0",
        "release_id": release_id,
        "table": "labs",
        "generator_id": "generator",
        "content_digest": f"content-{release_id}",
        "file_digest": f"file-{release_id}",
        "file_size": 1,
        "row_count": 10,
        "sequence": 1,
    } | fields


def build_leaf(index, release_id, **fields):
    entry = build_release(release_id, index=index, kind="batch", generator_cost=COST)
    return json.dumps(entry | fields)


def build_publish(start, release_id, **fields):
    return {
        "kind": "publish",
        "start": start,
        "site": "site-0",
        "release_id": release_id,
        "table": "labs",
        "rows": 10,
        "code": "",
        "has_full_timeout": True,
        "release": build_release(release_id, **fields),
    }


def build_download(release_id, role):
    digest = f"file-{release_id}"
    return {
        "kind": "file",
        "role": role,
        "digest": digest,
        "actual_digest": digest,
        "has_canary": False,
    }


def build_trail():
    policy = {
        "table": "labs",
        "validators": VALIDATORS,
        "colluder_count": 1,
        "reference_thresholds": [1],
        "inspection_thresholds": [1],
    }
    member_set = {"table": "labs", "members": VALIDATORS[:], "colluder_count": 1}
    trail = [
        {"index": 0, "member_set": member_set, "policy": policy},
        {"actor": "site-0", "charge": {"artifact_id": "generator", "cost": COST}},
    ]
    scores = [{"validator": name, "statistics": [0]} for name in VALIDATORS[1:6]]
    outcomes = [("a", "accepted", 1), ("b", "accepted", 2), ("c", "rejected", 0)]
    for sequence, (release_id, state, version) in enumerate(outcomes):
        submission = {
            "sequence": sequence,
            "manifest": build_release(release_id),
            "file_digest": f"file-{release_id}",
            "inspection": [0],
            "policy_index": 0,
        }
        trail += [
            {"submission": submission},
            {
                "scores": {"sequence": sequence, "scores": scores},
                "verdict": {"sequence": sequence, "state": state, "version": version},
            },
        ]
    return trail


LEAVES = [build_leaf(0, "a"), build_leaf(1, "b")]
NOTE = sign_checkpoint(LEAVES)


def build_events():
    """Return the events by name. Each lasts one second."""
    upload = {
        "call": "upload",
        "size": 9100,
        "body_size": 9000,
        "is_complete": True,
        "digest": "content-a",
    }
    view = {"path": "view", "table": "labs", "digest": "d", "actual_digest": "d"}
    view |= {"pages_digest": "p", "is_earlier_layout": False}
    events = {
        "setup": {
            "pool_key": POOL_KEY,
            "caps": {"site-0": 1},
            "mislabeled_sites": [],
            "coordinators": ["node"],
            "is_local": True,
            "is_upgrade": True,
        },
        "train": {
            "site": "site-0",
            "epsilon": 1,
            "artifacts": [{"id": "generator"}],
            "rhos": [0.01478, 0.01497],
        },
        "misread_input": {
            "status": 1,
            "error": "run site check",
            "spent_before": COST,
            "spent_after": COST,
        },
        "load": {"start": 0, "end": 30},
        "upgrade": {"start": 0, "nodes_end": 9, "end": 10, "version": 2},
        "old_scan_view": {
            "kind": "scan_view",
            "model_index": 1,
            "fragment_count": 50,
            "copied_count": 50,
        },
        "scan_view": {"model_index": 2, "fragment_count": 50, "copied_count": 0},
        "revocation": {"start": 10, "site": "site-1"},
        "old_key": {"call": "get-latest", "phase": "propagating", "code": "forbidden"},
        "old_key_at_storage": {
            "kind": "old_key",
            "call": "get-checkpoint",
            "phase": "propagating",
            "code": "answered",
        },
        "open_request": {
            "path": "/v1/uploads",
            "is_revoked": True,
            "code": "forbidden",
        },
        "first_setting": {"kind": "setting", "start": 2, "name": "cap", "value": 9},
        "setting": {"start": 4, "name": "cap", "value": 5},
        "removal": {"kind": "setting", "start": 4, "name": "node", "value": False},
        "settings_read": {"values": {"cap": 5}},
        "site_refusal": {"code": "overloaded", "message": "", "retry_after_ms": 500},
        "accepted": build_publish(0, "a", state="accepted", version=1),
        "rejected": build_publish(2, "c", state="rejected"),
        "no_quorum": {"start": 4, "end": 9},
        "repeat": build_publish(5, "a", state="accepted", version=1),
        "pending": build_publish(6, "b", state="pending"),
        "lookup": build_publish(10, "b", state="accepted", version=2)
        | {"kind": "lookup"},
        "checkpoint": {
            "call": "get-latest",
            "request": {"known_version": 1},
            "note": NOTE,
            "proof": [encode_base64(Tree(LEAVES).compute_root(1, 2))],
            "prefix": None,
        },
        "rotation": {"start": 22, "pool_key": derive_pool_key(ROTATED_SCALAR)},
        "retirement": {"start": 24},
        "relayed": {
            "kind": "checkpoint",
            "start": 26,
            "call": "get-checkpoint",
            "request": {"version": 1, "known_version": 0},
            "note": sign_checkpoint(LEAVES, ROTATED_SCALAR),
            "proof": None,
            "prefix": {
                "version": 1,
                "root_hash": encode_base64(Tree(LEAVES).compute_root(0, 1)),
                "proof": [encode_base64(Tree(LEAVES).compute_root(1, 2))],
            },
        },
        "retired_certificate": {"code": "unknown_authority"},
        "revoked_follower": {"status": 1},
        "tiles": {
            "start": 3,
            "sealed_ends": {"releases": 2, "leaves": 1, "hashes": 0, "events": 4},
        },
        "read_without_tiles": {
            "condition": "storage down",
            "tile_kind": "releases",
            "code": "unavailable",
        },
        "backup": {
            "name": "second",
            "expected_digests": ["t"],
            "digests_by_file": {"t": "t", "u": "u"},
            "earlier_count": 1,
            "rewritten_files": [],
        },
        "table_removal": {"start": 4, "end": 6.5, "site": "site-0", "table": "labs"},
        "page": {
            "index": 0,
            "version": 2,
            "root": Tree(LEAVES).compute_root(0, 2).hex(),
            "proof": None,
        },
        "file_a": build_download("a", "reader"),
        "file_b": build_download("b", "reader"),
        "file_c": build_download("c", "auditor"),
        "view": view,
        "second_view": view | {"kind": "view"},
        "log_index": {"table": "labs", "version": 2, "model_index": -1},
        "pull": {
            "table": "labs",
            "version": 1,
            "digests": ["file-a"],
        },
        "full_read": {"condition": "final", "count": 3, "failures": {}},
        "egress": {"site": "site-0", "requests": [upload], "leaks": []},
        "read_error": {"code": "unavailable", "error": ""},
        "early_audit": {
            "kind": "audit",
            "note": NOTE,
            "trail": build_trail()[:6],
            "status": 0,
            "part_count": 2,
        },
        "audit": {
            "note": NOTE,
            "trail": build_trail(),
            "status": 0,
            "error": "",
            "part_count": 1,
        },
        "log": {"leaves": LEAVES},
    }
    for name, event in events.items():
        start = event.get("start", 20)
        events[name] = {
            "kind": name,
            "node": "node",
            "start": start,
            "end": start + 1,
        } | event
    return json.loads(json.dumps(events))


def set_field(events, path, value):
    """path has the keys and list indexes, separated by dots."""
    *keys, last_key = [int(key) if key.isdigit() else key for key in path.split(".")]
    for key in keys:
        events = events[key]
    events[last_key] = value
