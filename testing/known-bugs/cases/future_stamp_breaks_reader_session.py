"""A client writes with a token whose provenance has an operand from a time origin one year ahead, with 508 caps. The node must refuse
that token, or at least leave the sessions that read the write usable. With --control, the token has no provenance."""

import base64
import struct
import time

from process_cluster import ErrorReply, RespConnection, list_independent_sites, print_step, run_reproduction

OPERAND_CAP_COUNT = 508
YEAR_MICROS = 365 * 86400 * 10 ** 6
ROUND_TRIPS = "round_trip_ms:\n  s1: {s2: 30, s3: 30, s4: 200}\n  s2: {s3: 30, s4: 200}\n  s3: {s4: 200}\n"


def encode_varint(value):
    value &= (1 << 64) - 1
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def create_token(valid_token, has_provenance):
    """Returns a token with the header and cluster id of valid_token, no dot, and a timestamp 5 s in the past; see ProvenanceCodec."""
    timestamp = int((time.time() - 5) * 10 ** 6)

    def encode_number(value):
        return encode_varint(timestamp - value) + b"\0"

    fields = []
    if has_provenance:
        fields = [encode_number(value) for value in (0, 1, timestamp + YEAR_MICROS, 0, timestamp, timestamp, OPERAND_CAP_COUNT)]
        for index in range(OPERAND_CAP_COUNT):
            fields += [encode_number(timestamp - 1 - index), b"\0\1" + encode_varint(100 + index) + b"\0"]
    body = base64.urlsafe_b64decode(valid_token + "==")[:5] + struct.pack(">Q", timestamp << 8) + b"\0"
    body += encode_varint(len(fields)) + b"".join(fields)
    return base64.urlsafe_b64encode(body + struct.pack(">I", compute_crc32c(body))).decode().rstrip("=")


def detect_violation(cluster, arguments):
    remote_prefix = next(prefix for prefix, sites in cluster.replica_sites.items() if prefix.startswith("listings@") and "s1" not in sites)
    own_key, shared_key = f"{remote_prefix}/own", "listings@s1/shared"
    _, reader_token = cluster.require_redis("s1", "", "SET", own_key, "own")
    time.sleep(6)
    port = cluster.get_node("s1")["resp_port"]
    with RespConnection(port) as writer, RespConnection(port) as reader:
        reader.run_command("SESSION", "IMPORT", reader_token)
        # The operand reaches only the sessions that read the write before it has settled.
        writer.send_command("SESSION", "RUN", create_token(reader_token, not arguments.control), 3, "SET", shared_key, "shared")
        value, deadline = None, time.monotonic() + 5
        while value is None and time.monotonic() < deadline:
            value = reader.run_command("GET", shared_key)
        print_step(f"the write gets {writer.read_reply()!r}, and another session reads {value!r}")
        time.sleep(10)
        replies = [reader.run_command("GET", own_key), reader.run_command("SET", own_key, "new")]
    print_step(f"10 s later that session reads and writes its own key: {replies}")
    return all(isinstance(reply, ErrorReply) for reply in replies)


run_reproduction(detect_violation, list_independent_sites(4) + ROUND_TRIPS)
