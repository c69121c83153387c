"""The latest publication that a node has adopted, in its data directory."""

from pathlib import Path

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from dejima.config.launch import Launch
from dejima.config.publication import Node, Publication, describe_nodes, merge_nodes
from dejima.errors import DejimaError
from dejima.storage.files import replace_file


class _Adoption(Struct):
    version: int = 0
    signed_publication: bytes = b""
    nodes: dict[str, Node] = {}
    base: dict[str, Node] = {}
    """See `merge_nodes`."""


class PublicationStore:
    def __init__(self, data_directory: Path) -> None:
        self._file = data_directory / "publication"
        self._adoption = _Adoption()
        if self._file.exists():
            self._adoption = msgpack.decode(self._file.read_bytes(), type=_Adoption)
        self.version, self.signed_publication = self._adoption.version, self._adoption.signed_publication

    def merge_into(self, launch: Launch) -> Launch:
        """Return `launch`, which comes from the node's own files, with the published nodes."""
        return replace(
            launch,
            alliance=merge_nodes(launch.alliance, launch.name, self._adoption.nodes, self._adoption.base),
        )

    def store_publication(self, signed_publication: bytes, launch: Launch) -> None:
        """Raise `DejimaError` unless the authority of the unmerged `launch` signed a newer version."""
        from dejima.certificates import verify_document

        content = verify_document(Path(launch.authority_file).read_bytes(), signed_publication)
        try:
            publication = msgpack.decode(content, type=Publication)
        except DecodeError as error:
            raise DejimaError(f"the publication is malformed: {error}") from None
        if publication.alliance_name != launch.alliance.name:
            raise DejimaError(f"the publication is for the alliance {publication.alliance_name!r}")
        if publication.version <= self.version:
            raise DejimaError(
                f"the publication has version={publication.version}; expected above {self.version}"
            )
        base = self._adoption.base | describe_nodes(launch.alliance)
        adoption = _Adoption(publication.version, signed_publication, publication.nodes, base)
        self._write_file(self._file.with_name("published-alliance.toml"), publication.text.encode())
        self._write_file(self._file, msgpack.encode(adoption))
        self._adoption, self.version, self.signed_publication = adoption, adoption.version, signed_publication

    def _write_file(self, file: Path, content: bytes) -> None:
        temporary_file = file.with_suffix(".tmp")
        temporary_file.write_bytes(content)
        replace_file(temporary_file, file)
