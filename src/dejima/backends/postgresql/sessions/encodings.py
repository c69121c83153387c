"""Converts text to and from a `client_encoding` as the server does."""

import codecs
from typing import Any

_CODEC_NAMES = {"SQL_ASCII": "utf-8", "KOI8R": "koi8-r", "KOI8U": "koi8-u", "SJIS": "cp932"}
_PREFIX = "dejima_"
_CORRECTIONS = {
    "euc_jp": ("\u301c\u2016\u2212\xa2\xa3\xac\xa6", "\uff5e\u2225\uff0d\uffe0\uffe1\uffe2\uffe4"),
    "euc_jis_2004": ("\uffe3\u2015\uffe5\u2985\u2986", "\u203e\u2014\xa5\uff5f\uff60"),
    "shift_jis_2004": ("\xa5\u203e\u2015\u2985\u2986", "\\~\u2014\uff5f\uff60"),
}
"""By Python codec, the characters that it decodes, and those that the server decodes from the same bytes."""
_MERGED_CHARACTERS = {
    "cp932": "\\~\u2225\uff0d\uff5e\uffe0\uffe1\uffe2",
    _PREFIX + "euc_jp": "\uffe4",
    _PREFIX + "shift_jis_2004": "\\~",
}
"""By codec, the characters whose bytes the server also sends for another character."""


def find_codec(encoding: str) -> str:
    """Return the name of the codec for the server's `encoding`, or "ascii" if Python has none."""
    try:
        name = codecs.lookup(_CODEC_NAMES.get(encoding, encoding.replace("WIN", "cp"))).name
    except LookupError:
        return "ascii"
    return _PREFIX + name if name in _CORRECTIONS else name


def encode_losslessly(text: str, codec: str) -> bytes | None:
    """Return the bytes that the server decodes as `text`, or None if there are none."""
    try:
        data = text.encode(codec, "surrogateescape")
    except UnicodeEncodeError:
        return None
    return data if data.decode(codec, "surrogateescape") == text else None


def is_ambiguous(text: str, codec: str) -> bool:
    """Return whether the stored value can differ from `text`, which was decoded from a result in `codec`."""
    return any(character in text for character in _MERGED_CHARACTERS.get(codec, ""))


def _build_corrected_codec(name: str) -> codecs.CodecInfo | None:
    base_name = name.removeprefix(_PREFIX)
    if base_name == name or base_name not in _CORRECTIONS:
        return None
    python_text, server_text = _CORRECTIONS[base_name]
    to_server, to_python = str.maketrans(python_text, server_text), str.maketrans(server_text, python_text)

    def encode_text(text: str, errors: str = "strict") -> tuple[bytes, int]:
        return text.translate(to_python).encode(base_name, errors), len(text)

    def decode_bytes(data: Any, errors: str = "strict") -> tuple[str, int]:
        return str(data, base_name, errors).translate(to_server), len(data)

    return codecs.CodecInfo(encode_text, decode_bytes, name=name)


codecs.register(_build_corrected_codec)
