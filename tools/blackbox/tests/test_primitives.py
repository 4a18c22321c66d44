import base64
import hashlib
import random
from types import SimpleNamespace

from ..accounting import sum_rho
from ..alliance import CANARY, Site
from ..egress import parse_requests, record_egress
from ..history import Recorder, load_history
from ..merkle import Tree
from ..notes import parse_checkpoint, verify_signature


def test_signature_matches_rfc_8032_vector():
    key = bytes.fromhex(
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    )
    signature = bytes.fromhex(
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"
    )
    assert verify_signature(key, b"", signature)
    assert not verify_signature(key, b"other", signature)


def test_consistency_proofs_match_rfc_6962_example():
    tree = Tree("0123456")
    expected_ranges = {
        3: [(2, 3), (3, 4), (0, 2), (4, 7)],
        4: [(4, 7)],
        6: [(4, 6), (6, 7), (0, 4)],
    }
    for old_size, ranges in expected_ranges.items():
        expected = [tree.compute_root(start, end) for start, end in ranges]
        assert tree.prove_consistency(old_size, 7) == expected


def test_parse_requests_decodes_headers_and_detects_truncation():
    header = b"Manifest: " + base64.b64encode(b"secret")
    request = (
        b"POST /v1/uploads HTTP/1.1\r\n%s\r\nContent-Length: 4\r\n\r\nbody" % header
    )
    (first, decoded_headers), (second, _) = parse_requests(request + request[:-1])
    assert first["call"] == "POST /v1/uploads"
    assert first["digest"] == hashlib.sha256(b"body").hexdigest()
    assert b"secret" in decoded_headers
    assert first["is_complete"] and not second["is_complete"]


def test_parse_requests_decodes_compressed_uploads():
    # This is the output of batch.CompressUpload: a coded, a constant and a raw chunk.
    content = b"aaab" * 1024 + b"c" * 4096 + bytes(range(40))
    body = bytes.fromhex("0f0204e0038131810081008100" + ("11" * 128 + "01") * 4)
    body += b"\x01\x00c\x00\x00" + bytes(range(40))

    def parse_upload(body):
        request = b"POST /v1/uploads HTTP/1.1\r\nContent-Encoding: cirrus-huffman\r\n"
        request += b"Cirrus-Manifest: " + base64.b64encode(b"irow_count\x19\x10\x00")
        request += b"\r\nContent-Length: %d\r\n\r\n" % len(body)
        ((summary, decoded),) = parse_requests(request + body)
        return summary["digest"], decoded

    digest, decoded = parse_upload(body)
    assert digest == hashlib.sha256(content).hexdigest()
    assert content in decoded
    for altered in (body + b"leak", body[:-1], body[:20], body[:3] + b"\0" + body[4:]):
        assert parse_upload(altered)[0] != digest


def test_record_egress_finds_models_rows_and_canaries(tmp_path):
    model, row = random.Random(1).randbytes(1000), b"84,M,134,36.5"
    contents = {
        "artifacts/generator.model": model,
        "labs.csv": b"header\np1," + row,
        "captures/1": b"POST /v1/uploads HTTP/1.1\r\n\r\n" + model + row,
        "site.log": CANARY.encode(),
    }
    for name, content in contents.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(content)
    alliance = SimpleNamespace(
        recorder=Recorder(tmp_path / "history.jsonl"),
        servers={"site": SimpleNamespace(log_path=tmp_path / "site.log")},
        get_records_path=lambda *_: tmp_path / "labs.csv",
        get_capture_directory=lambda _: tmp_path / "captures",
    )
    record_egress(alliance, Site("site", 0, tmp_path))
    (event,) = load_history(alliance.recorder.path).events["egress"]
    assert event["leaks"] == ["canary", "generator.model", "labs.csv"]


def test_rho_adds_releases_and_takes_the_largest_part():
    release = {"mechanism": "discrete_gaussian", "sensitivity": 1, "scale": 2}
    partition = {"mechanism": "partition", "parts": [[release], [release, release]]}
    assert sum_rho([release, partition]) == 3 / 8


def test_parse_requests_measures_each_frame_of_a_stream():
    request = b"GET /v1/score-stream HTTP/1.1\r\nUpgrade: cirrus-stream\r\n\r\n"
    frames = b"".join(
        len(body).to_bytes(4, "big") + body for body in (b"\xa0", b"\r\n" * 5000)
    )
    summaries = [summary for summary, _ in parse_requests(request + request + frames)]
    assert [summary["call"] for summary in summaries] == [
        "GET /v1/score-stream",
        "GET /v1/score-stream",
        "score frame",
    ]
    assert summaries[-1]["size"] == 10_004


def test_checkpoint_is_parsed_from_each_kind_of_note():
    head = "cirrus audit trail v1\n90\nabcd\n7\ncm9vdA=="
    for text in ("pool\n7\ncm9vdA==", head, f"{head}\npool\n1"):
        assert parse_checkpoint(f"{text}\n\nsignature\n") == (7, b"root")
