import random

import pytest

from dejima.errors import StorageError
from dejima.protocol.records import Record
from dejima.storage import segments
from dejima.storage.log import decode_records
from dejima.storage.segments import CorruptLogError, SegmentEncoder, decode_segment

PAYLOADS = [b"checkpoint", b"second" * 9, b"third", b"last" * 20]


def encode_segment(payloads):
    encoder = SegmentEncoder(7)
    return encoder.encode_header() + b"".join(
        part for each in payloads for part in encoder.encode_frame(each)
    )


def decode_payloads(data):
    return decode_segment(bytes(data), "segment")[0]


TAIL_OFFSET = len(encode_segment(PAYLOADS[:-1]))


def test_torn_tail_is_dropped_whichever_part_reached_the_disk():
    data = encode_segment(PAYLOADS)
    for offset in range(TAIL_OFFSET + 9, len(data)):
        assert decode_payloads(data[:offset]) == PAYLOADS[:-1]
        assert decode_payloads(data[:offset] + bytes(500)) == PAYLOADS[:-1]
        assert decode_payloads(data[:TAIL_OFFSET].ljust(offset, b"\0") + data[offset:]) == PAYLOADS[:-1]


def test_every_bit_flip_before_the_tail_is_detected():
    data = encode_segment(PAYLOADS)
    for bit_index in range(8 * TAIL_OFFSET):
        damaged = bytearray(data)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(CorruptLogError):
            decode_payloads(damaged)


def test_stale_frames_of_a_recycled_file_are_ignored():
    data = encode_segment(PAYLOADS[:2])
    assert decode_payloads(data + encode_segment(PAYLOADS)[len(data) :]) == PAYLOADS[:2]


def test_unknown_format_version_is_refused_and_not_treated_as_corruption(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(segments, "FORMAT_VERSION", 99)
        data = encode_segment(PAYLOADS)
    with pytest.raises(StorageError, match="format_version=99") as raised:
        decode_payloads(data)
    assert not isinstance(raised.value, CorruptLogError)


def test_fuzzed_segment_yields_a_prefix_or_a_corruption_error():
    generator = random.Random(1)
    prefix_count = 0
    for _ in range(3000):
        data = bytearray(encode_segment(PAYLOADS))
        offset = generator.randrange(len(data))
        data[offset : offset + generator.randrange(60)] = generator.randbytes(generator.randrange(60))
        try:
            payloads = decode_payloads(data)
        except CorruptLogError:
            continue
        prefix_count += 1
        assert payloads == PAYLOADS[: len(payloads)]
    assert 0 < prefix_count < 3000


def test_unknown_record_is_refused():
    with pytest.raises(StorageError, match="cannot decode"):
        decode_records([b"\x91\x91\x91\x7f"], Record)
