"""Signed notes, with Ed25519 verification (RFC 8032), which the standard library lacks."""

import base64
import functools
import hashlib

PRIME = 2**255 - 19
ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME

Point = tuple[int, int, int, int]  # Extended coordinates X, Y, Z, T.


def add_points(p: Point, q: Point) -> Point:
    a = (p[1] - p[0]) * (q[1] - q[0]) % PRIME
    b = (p[1] + p[0]) * (q[1] + q[0]) % PRIME
    c = 2 * p[3] * q[3] * CURVE_D % PRIME
    d = 2 * p[2] * q[2] % PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % PRIME, g * h % PRIME, f * g % PRIME, e * h % PRIME


def multiply_point(scalar: int, point: Point) -> Point:
    product = (0, 1, 1, 0)
    while scalar:
        if scalar & 1:
            product = add_points(product, point)
        point = add_points(point, point)
        scalar >>= 1
    return product


def encode_point(point: Point) -> bytes:
    inverse = pow(point[2], -1, PRIME)
    x, y = point[0] * inverse % PRIME, point[1] * inverse % PRIME
    return (y | (x & 1) << 255).to_bytes(32, "little")


def decode_point(encoded: bytes) -> Point:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(x_squared, (PRIME + 3) // 8, PRIME)
    if x * x % PRIME != x_squared:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if x * x % PRIME != x_squared:
        raise ValueError(f"{encoded.hex()} is not a point on the curve")
    if x & 1 != sign:
        x = PRIME - x
    return x, y, 1, x * y % PRIME


BASE_POINT = decode_point((4 * pow(5, -1, PRIME) % PRIME).to_bytes(32, "little"))


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % ORDER


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    commitment, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    if len(signature) != 64 or scalar >= ORDER:
        return False
    challenge = hash_to_scalar(commitment + public_key + message)
    expected = add_points(
        multiply_point(scalar, BASE_POINT),
        multiply_point(ORDER - challenge, decode_point(public_key)),
    )
    return encode_point(expected) == commitment


@functools.cache
def verify_note(note: str, pool_key: str) -> bool:
    """Return whether note has a valid signature by pool_key (NAME+KEY_ID+KEY)."""
    name, key_id, key = pool_key.split("+", 2)
    text, _, signature_lines = note.rpartition("\n\n")
    for line in signature_lines.splitlines():
        _, signer, encoded = line.split(" ")
        signature = base64.b64decode(encoded)
        if signer == name and signature[:4].hex() == key_id:
            message = (text + "\n").encode()
            return verify_signature(base64.b64decode(key)[1:], message, signature[4:])
    return False


def replace_public_key(pool_key: str, encoded_public_key: str) -> str:
    """Return the pool key (NAME+KEY_ID+KEY) that has pool_key's name and another public key."""
    name = pool_key.partition("+")[0]
    key = b"\1" + base64.b64decode(encoded_public_key)
    key_id = hashlib.sha256(f"{name}\n".encode() + key).digest()[:4]
    return f"{name}+{key_id.hex()}+{base64.b64encode(key).decode()}"


def parse_checkpoint(note: str) -> tuple[int, bytes]:
    """Return the version and root hash of a checkpoint, or of the head of an audit export."""
    origin, *lines = note.split("\n")
    # A head has its event count and hash first.
    version, root = lines[2:4] if origin == "cirrus audit trail v1" else lines[:2]
    return int(version), base64.b64decode(root)
