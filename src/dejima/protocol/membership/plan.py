"""Splits a member's files into what takes effect at once, and what needs a switch."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from dejima.config.model import Alliance, Group, PeerConfig, Share
from dejima.protocol.membership import member_lists
from dejima.protocol.membership.groups import MEMBER_STAGES, compute_fingerprint
from dejima.protocol.messages import Stage
from dejima.protocol.records import GroupRecord, RetainedViews
from dejima.rules.views.extensions import only_adds_columns
from dejima.sql.dialect import Dialect

PROPOSED_SUFFIX = "__next"
RETAINED_SUFFIX = "__left"
_NO_GROUP = Group((), {})


class Files(NamedTuple):
    alliance: Alliance
    config: PeerConfig

    def create_target(self, name: str, record: GroupRecord | None) -> GroupRecord:
        """Return the record that a switch of group `name` would put in place of `record`."""
        return self.create_targets({name: record})[name]

    def create_targets(self, records: Mapping[str, GroupRecord | None]) -> dict[str, GroupRecord]:
        """Like `create_target` for each of `records`, with one pass over the shares."""
        shares: dict[str, list[Share]] = defaultdict(list)
        for share in self.config.shares:
            if share.group in records:
                shares[share.group].append(share)
        targets = {}
        for name, record in records.items():
            definition = self.alliance.groups.get(name, _NO_GROUP)
            if record and record.stage in MEMBER_STAGES and record.definition.has_standing_consent:
                definition = self._apply_join_policy(name, record.definition, definition)
            stage = Stage.STARTED if self.config.name in definition.members else Stage.LEFT
            former_members = _list_former_members(record, definition) if record else ()
            targets[name] = GroupRecord(name, stage, definition, tuple(shares[name]), former_members)
            if record is not None and stage is Stage.LEFT:
                targets[name].retained = self._retain_views(record)
        return targets

    def _apply_join_policy(self, name: str, current: Group, definition: Group) -> Group:
        """Other members join and leave by proposals of their own, while enough of them would remain."""
        peer, allowed_members = self.config.name, self.alliance.get_allowlist(name).members
        if peer in definition.members and not definition.has_standing_consent:
            return definition
        if peer in definition.members and peer in allowed_members:
            target = member_lists.copy_members(definition, current)
            remaining = member_lists.select_members(current, self.alliance.peers.keys() & allowed_members)
        else:
            target = member_lists.remove_member(current, peer)
            remaining = member_lists.select_members(target, self.alliance.peers)
        if member_lists.is_viable(remaining):
            return target
        lists_removed_members = not set(definition.members) <= {*allowed_members, *current.members}
        is_outdated = peer in definition.members and lists_removed_members
        return member_lists.copy_members(definition, current) if is_outdated else definition

    def _retain_views(self, record: GroupRecord) -> RetainedViews | None:
        """A view that another share repeats has no rows that only the evicted members saw."""
        others = tuple(member for member in record.definition.members if member != self.config.name)
        if record.stage not in MEMBER_STAGES or not self.alliance.peers.keys().isdisjoint(others):
            return record.retained
        views = {(share.view, share.datalog_text) for share in self.config.shares}
        shares = tuple(share for share in record.shares if (share.view, share.datalog_text) not in views)
        return RetainedViews(replace(record.definition, members=others), shares) if shares else None


def _list_former_members(record: GroupRecord, definition: Group) -> tuple[str, ...]:
    return tuple(sorted({*record.definition.members, *record.former_members}.difference(definition.members)))


def replace_members(record: GroupRecord, definition: Group) -> GroupRecord:
    """Return `record` after a switch to `definition`, which has the same terms."""
    former_members = _list_former_members(record, definition)
    return replace(record, definition=definition, former_members=former_members, checksum=None)


def release_record(record: GroupRecord) -> GroupRecord:
    """Return `record` without its retained views."""
    return replace(record, retained=record.retained and replace(record.retained, shares=()))


def _retain_share(share: Share) -> Share:
    """Only its view matters, so no other rule has to keep compiling."""
    group = share.group + RETAINED_SUFFIX
    if share.datalog:
        return Share(group, share.table, datalog=share.datalog, datalog_text=share.datalog_text)
    return Share(group, share.table, share.view, on_insert="reject", on_update="reject", on_delete="reject")


def has_same_views(record: GroupRecord, target: GroupRecord) -> bool:
    first, second = (
        {
            share.table: (share.view, share.datalog_text, entry.definition.tables[share.table])
            for share in entry.shares
        }
        for entry in (record, target)
    )
    return first == second


def may_withdraw_data(record: GroupRecord, target: GroupRecord, dialect: Dialect) -> bool:
    """Return False only if `target` shows every value that `record` shows."""
    new_shares = {share.table: share for share in target.shares}
    for share in record.shares:
        if target.stage is Stage.LEFT or (new_share := new_shares.get(share.table)) is None:
            return True
        old_table, new_table = record.definition.tables[share.table], target.definition.tables[share.table]
        if old_table.key != new_table.key or not old_table.columns.items() <= new_table.columns.items():
            return True
        added_columns = new_table.columns.keys() - old_table.columns.keys()
        if (share.view, share.datalog_text) != (new_share.view, new_share.datalog_text) and not (
            share.view
            and new_share.view
            and only_adds_columns(share.view, new_share.view, added_columns, dialect)
        ):
            return True
    return False


def needs_switch(record: GroupRecord, target: GroupRecord) -> bool:
    if Stage.LEFT in (record.stage, target.stage):
        return record.stage is not target.stage
    is_redefined = compute_fingerprint(record.definition) != compute_fingerprint(target.definition)
    return record.stage is not Stage.STARTED or is_redefined or not has_same_views(record, target)


def get_proposed_view(record: GroupRecord, target: GroupRecord) -> str:
    """Return the group name under which the database has the views of `target`."""
    return record.group if has_same_views(record, target) else record.group + PROPOSED_SUFFIX


def list_views(group: str) -> tuple[str, str]:
    return group, group + PROPOSED_SUFFIX


def plan_records(records: dict[str, GroupRecord], files: Files, new_stage: Stage) -> dict[str, GroupRecord]:
    """Return `records` with every change that cannot make copies differ. New groups get `new_stage`."""
    planned = records.copy()
    names = dict.fromkeys(files.alliance.get_groups(files.config.name))
    for name, target in files.create_targets(names | records).items():
        record = records.get(name)
        if record is not None and record.stage in MEMBER_STAGES:
            if has_same_views(record, target):
                planned[name] = replace(record, shares=target.shares)
        elif target.stage is Stage.LEFT:
            planned[name] = target
        elif record is None or record.stage is Stage.LEFT:
            planned[name] = replace(target, stage=new_stage, retained=record and record.retained)
        else:
            keeps_stage = record.stage is Stage.INITIAL or _may_continue_copy(record, target)
            stage = record.stage if keeps_stage else Stage.JOINING
            planned[name] = replace(
                target, stage=stage, copied_tables=record.copied_tables, retained=record.retained
            )
    return planned


def _may_continue_copy(record: GroupRecord, target: GroupRecord) -> bool:
    """Return False if the copy could delete rows of this member that `target` does not give up."""
    old_tables, new_tables = (
        {share.table for share in entry.shares if share.replace_rows} for entry in (record, target)
    )
    return has_same_views(record, target) and old_tables <= new_tables


def stop_changed_groups(records: dict[str, GroupRecord], files: Files) -> dict[str, GroupRecord]:
    """Return `records` with the views of `files`, for a schema on which the agreed ones do not compile."""
    stopped = records.copy()
    for name, record in records.items():
        target = files.create_target(name, record)
        if not has_same_views(record, target) and target.stage is Stage.STARTED:
            definition = replace(record.definition, tables=target.definition.tables)
            stopped[name] = replace(target, stage=Stage.STOPPED, definition=definition)
    return stopped


def combine_shares(records: dict[str, GroupRecord], files: Files) -> Files:
    """Return what the database compiles: the shares of `records`, and the proposed and retained ones."""
    groups, shares = {}, []
    for name, target in files.create_targets(records).items():
        record = records[name]
        groups[name] = record.definition
        shares += list(record.shares)
        if (view := get_proposed_view(record, target)) != name:
            groups[view] = target.definition
            shares += [replace(share, group=view, delegate=False) for share in target.shares]
        if record.retained and record.retained.shares:
            groups[name + RETAINED_SUFFIX] = record.retained.definition
            shares += map(_retain_share, record.retained.shares)
    return Files(replace(files.alliance, groups=groups), replace(files.config, shares=tuple(shares)))


def describe_records(records: dict[str, GroupRecord], files: Files) -> Files:
    """Return `files` as they would be if they asked for no change of `records`."""
    groups = {
        name: group for name, group in files.alliance.groups.items() if files.config.name not in group.members
    }
    groups |= {name: record.definition for name, record in records.items() if record.stage is not Stage.LEFT}
    shares = tuple(share for record in records.values() for share in record.shares)
    return Files(replace(files.alliance, groups=groups), replace(files.config, shares=shares))
