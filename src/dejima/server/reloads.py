"""Switches a running node to other files, either wholly or not at all."""

import logging
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from dejima.config.launch import Launch, PeerLaunch
from dejima.config.model import Share
from dejima.config.publication import EditReport
from dejima.errors import DejimaError
from dejima.server.publications import PublicationStore

Activation = Callable[[], None]
"""Puts what was read from a launch's files into effect. It cannot fail, and may be called again later."""

logger = logging.getLogger(__name__)


class _Reload(NamedTuple):
    launch: Launch
    activation: Activation
    report: Callable[[str], object]


class Reloader:
    def __init__(self, launch: Launch, publications: PublicationStore) -> None:
        """Every `launch` parameter comes from the node's own files."""
        self._accepted_launch = self._active_launch = launch
        self._latest: _Reload | None = None
        """The last reload, until it has finished."""
        self._credentials_launch = publications.raise_generations(launch)
        self._publications = publications
        self.loaders: list[Callable[[Launch], Activation]] = []
        """Each may raise `DejimaError`, and changes nothing."""
        self.hooks: list[Callable[[Launch], None]] = []
        """Each is part of every activation, and also follows each change of the published nodes."""
        self.announce_report: Callable[[EditReport], None] = lambda _: None
        self.install_launch: Callable[[Launch, Activation, Callable[[str], None]], None] = _install_at_once
        """A peer first checks the launch's rules. See `InstallationRequest` for the two callbacks."""
        self.check_launch: Callable[[Launch, Callable[[str], None]], None] = lambda _, report: report("")
        """Reports why `install_launch` would refuse the launch's migration, or ""."""
        self._active: Activation | None = None
        self._accepted: Activation | None = None
        self._is_requesting = False
        """`install_launch` is running. An earlier reload that it finishes was replaced, not refused."""
        self._replaced_reloads: list[_Reload] = []
        """Those that were in effect when newer files replaced their stalled installation."""

    @property
    def _launch(self) -> Launch:
        return self._latest.launch if self._latest else self._accepted_launch

    def get_accepted_launch(self) -> Launch:
        """Return the launch whose credentials this node accepts. Of a publication, it has the generations."""
        return self._credentials_launch

    def get_active_launch(self) -> Launch:
        """Return the node's own files that are in effect, without any publication."""
        return self._active_launch

    def load_initial_files(self, started_launch: Launch, restore_credentials: Activation) -> None:
        """Call this after adding the loaders. It reloads if `started_launch` is no longer current.

        Otherwise it reads no file, which may have unfinished edits. `restore_credentials` undoes a reload.
        """
        self._active = self._accepted = self._combine_activations(self._launch, [restore_credentials])
        if started_launch != self._publications.merge_into(self._launch):
            self._active = self._accepted = self._prepare_activation(self._launch)
            self.reload_files(self._launch)

    def record_nodes(self, names: Collection[str] = ()) -> None:
        """Remember that this node's own file has listed `names` and its current nodes."""
        self._publications.store_known_nodes([*names, *self._accepted_launch.alliance.addresses])
        self._announce_edits()
        if names:
            self._run_hooks()

    def _announce_edits(self) -> None:
        self.announce_report(self._publications.build_report(self._accepted_launch))

    def reload_files(self, launch: Launch, report: Callable[[str], object] = lambda _: None) -> None:
        """Raise `DejimaError`, or call `report` with "" at the activation and with the cause at a refusal."""
        activation = self._prepare_activation(launch)
        self._publications.record_reload(self._launch, launch)
        previous, self._latest = self._latest, _Reload(launch, activation, report)
        self._is_requesting = True
        try:
            self.install_launch(
                self._publications.merge_into(launch),
                partial(self._activate, self._latest),
                partial(self._finish_reload, self._latest),
            )
        except DejimaError:
            self._latest = previous
            raise
        finally:
            self._is_requesting = False

    def check_files(self, launch: Launch, report: Callable[[str], None]) -> None:
        """Like `reload_files` without any effect. Rules are compiled only together with a new migration."""
        self._prepare_activation(launch)
        self.check_launch(self._publications.merge_into(launch), report)

    def adopt_publication(self, signed_publication: bytes) -> None:
        """This does not read the node's configuration again, which may have unfinished edits."""
        self._publications.store_publication(signed_publication, self._launch)
        self._reload_published_nodes()

    def adopt_report(self, sender: str, report: EditReport) -> None:
        self._change_publications(partial(self._publications.store_report, sender, report))
        self._announce_edits()  # A forwarded eviction can begin or end without a change of this node's list.

    def adopt_revocations(self, signed_publications: list[bytes]) -> None:
        self._change_publications(
            partial(self._publications.store_revocations, signed_publications, self._launch)
        )

    def _change_publications(self, store_change: Callable[[], None]) -> None:
        previous = self._publications.merge_into(self._launch)
        store_change()
        if self._publications.merge_into(self._launch) != previous:
            self._reload_published_nodes()

    def _reload_published_nodes(self) -> None:
        """A revocation takes effect at once, even if the installation waits or is refused."""
        self._run_hooks()
        self.reload_files(self._launch, self._latest.report if self._latest else lambda _: None)

    def _run_hooks(self) -> None:
        merged = self._publications.merge_into(self._active_launch)
        self._credentials_launch = self._publications.raise_generations(self._active_launch)
        for hook in self.hooks:
            hook(merged)

    def _activate(self, reload: _Reload) -> None:
        self._active = reload.activation
        reload.activation()
        reload.report("")

    def _finish_reload(self, reload: _Reload, cause: str) -> None:
        """If a newer reload has replaced a refused one, only the newer one rolls back and reports."""
        if is_latest := reload is self._latest:
            self._latest = None
        if not cause:
            self._accepted, self._accepted_launch = reload.activation, reload.launch
            self._replaced_reloads.clear()
            self.record_nodes()
            return logger.info("credentials_reloaded")
        logger.error("reload_failed", extra={"cause": cause.partition("\n")[0]})  # Later lines show rows.
        if is_latest or not self._is_requesting:
            self._replaced_reloads = [each for each in self._replaced_reloads if each.launch != reload.launch]
        elif reload.activation is self._active:
            self._replaced_reloads.append(reload)
        if not is_latest:
            return
        if self._replaced_reloads:  # No command reports their failure, so their revocations must remain.
            self._accept_credentials_and_nodes(self._replaced_reloads[-1])
            self._replaced_reloads.clear()
        if self._accepted is not None and self._active is not self._accepted:
            self._active = self._accepted
            self._accepted()
        reload.report(cause)

    def _accept_credentials_and_nodes(self, reload: _Reload) -> None:
        """`reload` was never installed, so discard its shares, groups and migration."""
        launch, installed = reload.launch, self._accepted_launch
        if isinstance(launch, PeerLaunch) and isinstance(installed, PeerLaunch):
            alliance = replace(launch.alliance, groups=installed.alliance.groups)
            launch = replace(launch, peer=installed.peer, alliance=alliance)
        set_active_launch = partial(setattr, self, "_active_launch", launch)
        self._accepted_launch = launch
        self._accepted = self._combine_activations(launch, [reload.activation, set_active_launch])

    def _prepare_activation(self, launch: Launch) -> Activation:
        running, reloaded = _get_fixed_values(self._launch), _get_fixed_values(launch)
        for key, value in running.items():
            if reloaded[key] != value:
                raise DejimaError(f"{key} cannot change while {self._launch.name} runs")
        merged = self._publications.merge_into(launch)
        return self._combine_activations(launch, [load(merged) for load in self.loaders])

    def _combine_activations(self, launch: Launch, activations: list[Activation]) -> Activation:
        def activate_launch() -> None:
            self._active_launch = launch
            for activate in activations:
                activate()
            self._run_hooks()

        return activate_launch


def list_repairable_groups(previous: Launch, launch: Launch) -> set[str]:
    """Return the groups that a reload is about: those that it edits, or all if it changes nothing."""
    if not (isinstance(previous, PeerLaunch) and isinstance(launch, PeerLaunch)):
        return set()

    names = launch.alliance.get_groups(launch.name).keys()
    if launch == previous:
        return set(names)
    old_shares, new_shares = _group_shares(previous), _group_shares(launch)
    return {
        name
        for name in names
        if previous.alliance.groups.get(name) != launch.alliance.groups[name]
        or old_shares.get(name) != new_shares.get(name)
    }


def _group_shares(launch: PeerLaunch) -> dict[str, list[Share]]:
    shares = defaultdict(list)
    for share in launch.peer.shares:
        shares[share.group].append(share)
    return shares


def _install_at_once(launch: Launch, activate: Activation, on_finished: Callable[[str], None]) -> None:
    activate()
    on_finished("")


def _get_fixed_values(launch: Launch) -> dict[str, object]:
    """Return what a reload would silently leave unused."""
    values = {key: getattr(launch.alliance, key) for key in ("name", "witness_sets", "settings")}
    values["listen_address"] = launch.listen_address
    if isinstance(launch, PeerLaunch):
        values |= {
            key: getattr(launch, key)
            for key in (
                "database_url",
                "mirror",
                "replica_count",
                "min_log_copies",
                "http_address",
                "sql_address",
            )
        }
        values["http_workers"] = launch.peer.http_workers
        values["log_retention_seconds"] = launch.peer.log_retention_seconds
        values["feed_retention_seconds"] = launch.peer.feed_retention_seconds
        values["receipt_retention_seconds"] = launch.peer.receipt_retention_seconds
        values["trial_workers"] = launch.peer.trial_workers
        values["attempt_placement"] = launch.peer.attempt_placement
        values["the presence of client_certificate_file"] = launch.client_certificate_file is not None
    return values
