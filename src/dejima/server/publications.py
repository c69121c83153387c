"""The latest publication that a node has adopted, and the evictions that override it."""

import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from dejima.config.launch import Launch
from dejima.config.model import Allowlist
from dejima.config.publication import (
    EditReport,
    Node,
    Publication,
    describe_nodes,
    merge_allowlists,
    merge_generations,
    merge_nodes,
)
from dejima.errors import DejimaError
from dejima.storage.files import replace_file

MAX_CLOCK_SKEW_SECONDS = 300


class _Adoption(Struct):
    version: int = 0
    signed_publication: bytes = b""
    nodes: dict[str, Node] = {}
    base: dict[str, Node] = {}
    """The entries of this node's own file at the time of the adoption. A later edit prevails."""
    is_late: bool = False
    """It was signed before the adopting process read its current entries, so `base` may be newer."""
    generations: dict[str, int] = {}
    """The highest of all earlier publications."""
    revocations: tuple[bytes, ...] = ()
    """The earlier signed publications that have a generation above that in `nodes`."""
    partners: dict[str, tuple[str, ...]] = {}
    known_nodes: frozenset[str] = frozenset()
    """Every node that this node's own file has listed. No publication adds one of them again."""
    reports: dict[str, EditReport] = {}
    """The latest of each other node."""
    allowlists: dict[str, Allowlist] = {}
    """The latest of each group. One stays when a publication drops the policy, since members do so later."""

    def list_evicting_nodes(self, peer: str) -> set[str]:
        return {sender for sender, report in self.reports.items() if peer in report.evicted_nodes}

    def is_evicted_by_partners(self, peer: str) -> bool:
        partners = self.partners.get(peer, ())
        return bool(partners) and self.list_evicting_nodes(peer).issuperset(partners)

    def collect_generations(self) -> dict[str, int]:
        return merge_generations(self.generations, _get_generations(self.nodes))


def _get_generations(nodes: dict[str, Node]) -> dict[str, int]:
    return {name: node.generation for name, node in nodes.items()}


def _is_in_future(version: int) -> bool:
    return version > 1000 * (time.time() + MAX_CLOCK_SKEW_SECONDS)


def _verify_publication(signed_publication: bytes, launch: Launch) -> Publication:
    from dejima.certificates import verify_document

    content = verify_document(Path(launch.authority_file).read_bytes(), signed_publication)
    try:
        publication = msgpack.decode(content, type=Publication)
    except DecodeError as error:
        raise DejimaError(f"the publication is malformed: {error}") from None
    if publication.alliance_name != launch.alliance.name:
        raise DejimaError(f"the publication is for the alliance {publication.alliance_name!r}")
    return publication


def _add_revocations(adoption: _Adoption, signed_publications: Iterable[bytes], launch: Launch) -> _Adoption:
    """Take their generations, and keep each one without which another node would lack a generation.

    One that `launch` cannot verify is omitted, because the alliance may have replaced its authority.
    """
    generations, revocations = _get_generations(adoption.nodes), []
    for signed_publication in (*adoption.revocations, *filter(None, signed_publications)):
        with suppress(DejimaError):
            nodes = _verify_publication(signed_publication, launch).nodes
            if (raised := merge_generations(generations, _get_generations(nodes))) != generations:
                generations = raised
                revocations.append(signed_publication)
    generations = merge_generations(adoption.generations, generations)
    return replace(adoption, generations=generations, revocations=tuple(revocations))


class PublicationStore:
    def __init__(self, data_directory: Path) -> None:
        self._file = data_directory / "publication"
        self._adoption = _Adoption()
        self._read_time_ms = 1000 * time.time()
        if self._file.exists():
            self._adoption = msgpack.decode(self._file.read_bytes(), type=_Adoption)

    @property
    def version(self) -> int:
        """0 for a publication from the future, so that it blocks no correct one."""
        return 0 if _is_in_future(self._adoption.version) else self._adoption.version

    @property
    def signed_publication(self) -> bytes:
        return self._adoption.signed_publication

    @property
    def revocations(self) -> tuple[bytes, ...]:
        return self._adoption.revocations

    def record_reload(self, old_launch: Launch, new_launch: Launch) -> None:
        """Edited entries may be newer than any publication that has been signed until now."""
        if describe_nodes(old_launch.alliance) != describe_nodes(new_launch.alliance):
            self._read_time_ms = 1000 * time.time()

    def merge_into(self, launch: Launch) -> Launch:
        """Return `launch`, which comes from the node's own files, with the published nodes and allowlists."""
        report = self.build_report(launch)
        overridden_names = report.evicted_nodes.union(report.edited_nodes, self._list_confirmed_edits(launch))
        nodes = {
            name: node
            for name, node in self._adoption.nodes.items()
            if name not in overridden_names
            and (name in launch.alliance.addresses or not self._is_evicted_elsewhere(name, launch))
        }
        alliance = merge_allowlists(
            merge_nodes(launch.alliance, launch.name, nodes), self._adoption.allowlists
        )
        return self.raise_generations(replace(launch, alliance=alliance))

    def raise_generations(self, launch: Launch) -> Launch:
        generations = merge_generations(launch.alliance.generations, self._adoption.collect_generations())
        return replace(launch, alliance=replace(launch.alliance, generations=generations))

    def build_report(self, launch: Launch) -> EditReport:
        """Return what the unmerged `launch` has changed, and the evictions that this node forwards."""
        adoption = self._adoption
        edited_nodes = {
            name: node
            for name, node in describe_nodes(launch.alliance).items()
            if name in adoption.nodes and node != adoption.base.get(name)
        }
        # Only nodes outside a peer's groups forward its eviction, so that no cycle of reports sustains one.
        forwarded_names = (
            peer
            for peer, partners in adoption.partners.items()
            if launch.name not in partners and adoption.is_evicted_by_partners(peer)
        )
        names = adoption.known_nodes.union(adoption.base, forwarded_names)
        evicted_nodes = names.difference(launch.alliance.addresses)
        return EditReport(evicted_nodes, adoption.version, edited_nodes)

    def _list_confirmed_edits(self, launch: Launch) -> set[str]:
        """Return the entries of the unmerged `launch` that others report as newer than a late publication."""
        adoption, nodes = self._adoption, describe_nodes(launch.alliance)
        return {
            name
            for report in adoption.reports.values()
            if adoption.is_late and report.version == adoption.version
            for name, node in report.edited_nodes.items()
            if nodes.get(name) == node
        }

    def _is_evicted_elsewhere(self, peer: str, launch: Launch) -> bool:
        """Return whether all published partners of `peer`, or most of its witnesses, have evicted it."""
        adoption = self._adoption
        if adoption.is_evicted_by_partners(peer):
            return True
        senders = adoption.list_evicting_nodes(peer)
        witnesses = launch.alliance.witness_sets.get(adoption.nodes[peer].witness_set or "", ())
        return 2 * len(senders.intersection(witnesses)) > len(witnesses)

    def store_known_nodes(self, names: Iterable[str]) -> None:
        self._store_adoption(replace(self._adoption, known_nodes=self._adoption.known_nodes.union(names)))

    def store_report(self, sender: str, report: EditReport) -> None:
        reports = self._adoption.reports
        if report.evicted_nodes or report.edited_nodes or sender in reports:
            self._store_adoption(replace(self._adoption, reports=reports | {sender: report}))

    def store_publication(self, signed_publication: bytes, launch: Launch) -> None:
        """Raise `DejimaError` unless the authority of the unmerged `launch` signed a newer version."""
        publication = _verify_publication(signed_publication, launch)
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
            is_late=publication.version < self._read_time_ms,
            generations=self._adoption.collect_generations(),
            partners=publication.partners,
            allowlists=self._adoption.allowlists | publication.allowlists,
        )
        self._write_file(self._file.with_name("published-alliance.toml"), publication.text.encode())
        self._store_adoption(_add_revocations(adoption, [self.signed_publication], launch))

    def store_revocations(self, signed_publications: Iterable[bytes], launch: Launch) -> None:
        self._store_adoption(_add_revocations(self._adoption, signed_publications, launch))

    def _store_adoption(self, adoption: _Adoption) -> None:
        if adoption != self._adoption:
            self._write_file(self._file, msgpack.encode(adoption))
            self._adoption = adoption

    def _write_file(self, file: Path, content: bytes) -> None:
        temporary_file = file.with_suffix(".tmp")
        temporary_file.write_bytes(content)
        replace_file(temporary_file, file)
