"""The latest publication that a node has adopted, and the evictions that override it."""

import time
from collections.abc import Iterable
from pathlib import Path

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from dejima.config.launch import Launch
from dejima.config.publication import Node, Publication, describe_nodes, merge_generations, merge_nodes
from dejima.errors import DejimaError
from dejima.storage.files import replace_file

MAX_CLOCK_SKEW_SECONDS = 300


class _Adoption(Struct):
    version: int = 0
    signed_publication: bytes = b""
    nodes: dict[str, Node] = {}
    base: dict[str, Node] = {}
    """See `merge_nodes`."""
    generations: dict[str, int] = {}
    """The highest of all earlier publications."""
    partners: dict[str, tuple[str, ...]] = {}
    known_nodes: frozenset[str] = frozenset()
    """Every node that this node's own file has listed. No publication adds one of them again."""
    eviction_reports: dict[str, frozenset[str]] = {}
    """For each other peer, the nodes that it has evicted."""

    def collect_generations(self) -> dict[str, int]:
        return merge_generations(
            self.generations, {name: node.generation for name, node in self.nodes.items()}
        )


def _is_in_future(version: int) -> bool:
    return version > 1000 * (time.time() + MAX_CLOCK_SKEW_SECONDS)


class PublicationStore:
    def __init__(self, data_directory: Path) -> None:
        self._file = data_directory / "publication"
        self._adoption = _Adoption()
        if self._file.exists():
            self._adoption = msgpack.decode(self._file.read_bytes(), type=_Adoption)

    @property
    def version(self) -> int:
        """0 for a publication from the future, so that it blocks no correct one."""
        return 0 if _is_in_future(self._adoption.version) else self._adoption.version

    @property
    def signed_publication(self) -> bytes:
        return self._adoption.signed_publication

    def merge_into(self, launch: Launch) -> Launch:
        """Return `launch`, which comes from the node's own files, with the published nodes."""
        adoption, evicted_nodes = self._adoption, self.list_evicted_nodes(launch)
        nodes = {
            name: node
            for name, node in adoption.nodes.items()
            if name in launch.alliance.addresses or not (name in evicted_nodes or self._has_no_partner(name))
        }
        alliance = merge_nodes(launch.alliance, launch.name, nodes, adoption.base)
        return self.raise_generations(replace(launch, alliance=alliance))

    def raise_generations(self, launch: Launch) -> Launch:
        generations = merge_generations(launch.alliance.generations, self._adoption.collect_generations())
        return replace(launch, alliance=replace(launch.alliance, generations=generations))

    def list_evicted_nodes(self, launch: Launch) -> frozenset[str]:
        """Return the nodes that this node's own file has listed, and that the unmerged `launch` lacks."""
        return self._adoption.known_nodes.union(self._adoption.base).difference(launch.alliance.addresses)

    def _has_no_partner(self, peer: str) -> bool:
        """Return whether all other members of the published groups of `peer` have evicted it."""
        partners, reports = self._adoption.partners.get(peer), self._adoption.eviction_reports
        return bool(partners) and all(peer in reports.get(partner, ()) for partner in partners or ())

    def store_known_nodes(self, names: Iterable[str]) -> None:
        self._store_adoption(replace(self._adoption, known_nodes=self._adoption.known_nodes.union(names)))

    def store_eviction_report(self, peer: str, evicted_nodes: frozenset[str]) -> None:
        reports = self._adoption.eviction_reports
        if evicted_nodes != reports.get(peer, frozenset()):
            self._store_adoption(replace(self._adoption, eviction_reports=reports | {peer: evicted_nodes}))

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
        if _is_in_future(publication.version):
            raise DejimaError(
                f"the publication has version={publication.version}, which is more than "
                f"{MAX_CLOCK_SKEW_SECONDS} s ahead of this node's clock"
            )
        adoption = replace(
            self._adoption,
            version=publication.version,
            signed_publication=signed_publication,
            nodes=publication.nodes,
            base=self._adoption.base | describe_nodes(launch.alliance),
            generations=self._adoption.collect_generations(),
            partners=publication.partners,
        )
        self._write_file(self._file.with_name("published-alliance.toml"), publication.text.encode())
        self._store_adoption(adoption)

    def _store_adoption(self, adoption: _Adoption) -> None:
        if adoption != self._adoption:
            self._write_file(self._file, msgpack.encode(adoption))
            self._adoption = adoption

    def _write_file(self, file: Path, content: bytes) -> None:
        temporary_file = file.with_suffix(".tmp")
        temporary_file.write_bytes(content)
        replace_file(temporary_file, file)
