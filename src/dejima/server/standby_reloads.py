"""Installs the files of a replica that is not yet the primary."""

from collections.abc import Callable

from dejima.backends.connect import check_rules
from dejima.config.launch import Launch, PeerLaunch
from dejima.server.peer import get_current_launch
from dejima.server.process import NodeProcess
from dejima.server.reloads import Activation


def install_standby_launch(
    process: NodeProcess, launch: Launch, activate: Activation, on_finished: Callable[[str], None]
) -> None:
    """Raise `ConfigurationError` for rules that do not compile, unless they may need a new migration."""
    assert isinstance(launch, PeerLaunch)
    previous = get_current_launch(process)
    has_new_rules = previous.describe_rules() != launch.describe_rules()
    if has_new_rules and launch.peer.migration_sql in (None, previous.peer.migration_sql):
        check_rules(launch.database_url, launch.alliance, launch.peer)
    activate()
    on_finished("")
