"""Keepers that exchange messages in memory, and the receipts that they export."""

import asyncio
import json
import math
from collections import deque
from copy import deepcopy

import msgspec
import pytest

from dejima.certificates import create_authority, issue_credentials
from dejima.engine.commits.feed import encode_batch
from dejima.engine.commits.shared_changes import GroupChanges
from dejima.engine.interface import Commit
from dejima.frontends.findings import list_notices
from dejima.protocol.interface import PeerStatus
from dejima.protocol.receipt_messages import ReceiptRequest
from dejima.receipts import keeper
from dejima.receipts.document import Receipt, ReceiptError
from dejima.receipts.export import MissingReceipt, ReceiptQuery, export_receipt
from dejima.receipts.keeper import ReceiptKeeper
from dejima.receipts.rows import Progress, read_progress
from dejima.receipts.tree import MerkleTree, compute_digest, compute_root, derive_salt
from dejima.receipts.verification import verify_receipt

AUTHORITY = create_authority("test")
START_SECOND = 1_700_000_000
COLUMNS = ("id", "value")


class Member:
    """Implements `KeeperHost`, and the part of `Reader` that receipts use."""

    def __init__(self, name, messages):
        self.name, self.messages = name, messages
        self.credentials = issue_credentials(AUTHORITY, name)
        self.feed, self.rows = [], {}
        self.keeper = ReceiptKeeper(self, Progress(0), START_SECOND)

    def get_credential_file(self, name):
        files = {"certificate_file": self.credentials[0], "private_key_file": self.credentials[1]}
        return files.get(name, AUTHORITY.certificate)

    async def read_database(self, read):
        return read(self)

    async def store_rows(self, rows):
        self.rows |= {(key, part): value for key, part, value in rows}

    def send_message(self, member, message):
        self.messages.append((self.name, member, message))

    def read_feed_batches(self, after_position):
        return list(enumerate(self.feed, 1))[after_position : after_position + 2]

    def read_receipt_rows(self, keys):
        return [(key, value) for (key, _), value in sorted(self.rows.items()) if key in keys]


class Group:
    def __init__(self, names="ab"):
        self.messages, self.now = deque(), START_SECOND + 0.5
        self.members = {name: Member(name, self.messages) for name in names}

    def commit_values(self, *values, voters="ab", second=None):
        """Insert one row for each of `values`, and return the transaction id."""
        transaction_id = f"a-1-{len(self.members['a'].feed)}"
        changes = [("item", (index,), None, (index, value)) for index, value in enumerate(values)]
        for name in voters:
            others = tuple(voters.replace(name, ""))
            commit = Commit(transaction_id, [], [], timestamp=int((second or self.now) * 1_000_000))
            commit.shared_changes = msgspec.msgpack.encode(
                [GroupChanges("pool", others, {"item": COLUMNS}, [(transaction_id, changes)])]
            )
            self.members[name].feed.append(encode_batch([commit])[0])
        return transaction_id

    def run_seconds(self, count=1, signers="ab", drops_messages=False):
        async def run_second():
            for member in map(self.members.get, signers):
                await member.keeper.sign_commits(len(member.feed), self.now)
            for _ in range(3):
                for member in map(self.members.get, signers):
                    await member.keeper.flush_work()
                    await member.keeper.check_awaited(self.now)
                while self.messages:
                    sender, receiver, message = self.messages.popleft()
                    if receiver in signers and not drops_messages:
                        await self.members[receiver].keeper.handle_message(sender, message)

        for _ in range(count):
            self.now += 1
            asyncio.run(run_second())

    def export_receipt(self, transaction_id, name="a", signer="b"):
        return export_receipt(self.members[name], name, ReceiptQuery(transaction_id, signer))

    def list_values(self, transaction_id, name="a", signer="b"):
        content = msgspec.json.encode(self.export_receipt(transaction_id, name, signer))
        changes = [proved.change for proved in verify_receipt(content, AUTHORITY.certificate).changes]
        return [change.new["value"] for change in sorted(changes, key=lambda change: change.new["id"])]

    def compute_lags(self, name="a"):
        return self.members[name].keeper.compute_lags(self.now)


@pytest.mark.parametrize("leaf_count", [1, 2, 3, 5, 8, 13])
def test_each_path_leads_to_the_root(leaf_count):
    digests = [compute_digest(b"%d" % index) for index in range(leaf_count)]
    tree = MerkleTree(b"seed", digests)

    for index, digest in enumerate(digests):
        assert compute_root(digest, derive_salt(b"seed", digest), tree.list_path(index)) == tree.root


def test_values_of_each_type_survive_another_json_library():
    group = Group()
    values = [None, True, 2**63 - 1, 0.1, 1e22, 5e-324, 'é "\n\U0001f695', b"\0\xff", math.inf, -math.inf]
    transaction_id = group.commit_values(*values)
    group.run_seconds()

    assert group.list_values(transaction_id) == [*values[:7], "AP8=", "Infinity", "-Infinity"]
    text = json.dumps(json.loads(msgspec.json.encode(group.export_receipt(transaction_id))), indent=4)
    assert verify_receipt(text.replace("\n", "\r\n").encode("utf-8-sig"), AUTHORITY.certificate)


def test_receipt_has_neither_the_values_nor_the_digests_of_other_transactions():
    group = Group()
    transaction_id, _ = group.commit_values("mine"), group.commit_values("secret")
    group.run_seconds()

    receipt = group.export_receipt(transaction_id)
    [stored] = [value for (key, _), value in group.members["a"].rows.items() if " b " in key]
    [proved] = receipt.changes
    assert b"secret" not in msgspec.json.encode(receipt)
    assert len(proved.path) == 1
    assert not any(each in stored for each in (proved.salt, *proved.path))


def list_alterations(value):
    """Yield each copy of the JSON `value` in which one scalar differs, or an object lacks or gains a key."""
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            for altered in list_alterations(value[key]):
                (copy := deepcopy(value))[key] = altered
                yield copy
            yield {name: each for name, each in value.items() if name != key} if type(key) is str else []
        yield value | {"extra": 1} if isinstance(value, dict) else []
    elif isinstance(value, str):
        middle = len(value) // 2
        yield value[:middle] + "AB"[value[middle] == "A"] + value[middle + 1 :]
    else:
        yield from (1,) if value is None else (value + 1, str(value), None)


def test_any_alteration_fails():
    group = Group()
    transaction_id, _ = group.commit_values(5), group.commit_values(6)
    group.run_seconds()
    receipt = msgspec.to_builtins(group.export_receipt(transaction_id))
    alterations = list(list_alterations(receipt))

    assert len(alterations) > 40
    for altered in alterations:
        with pytest.raises(ReceiptError):
            verify_receipt(json.dumps(altered).encode(), AUTHORITY.certificate)


def test_inserted_value_with_a_repeated_key_fails():
    group = Group()
    transaction_id = group.commit_values(5)
    group.run_seconds()
    content = msgspec.json.encode(group.export_receipt(transaction_id))

    with pytest.raises(ReceiptError, match="has the key 'value' 2 times"):
        verify_receipt(content.replace(b'"new":{', b'"new":{"value":9,'), AUTHORITY.certificate)


def test_another_signer_or_authority_fails_with_its_cause():
    group = Group()
    transaction_id = group.commit_values(5)
    group.run_seconds()
    receipt, other_authority = group.export_receipt(transaction_id), create_authority("test").certificate
    certificate = group.members["a"].credentials.certificate.decode()

    for altered, authority, cause in (
        (receipt, other_authority, "was not issued by this authority"),
        (receipt, b"text", "has no PEM certificate"),
        (Receipt(1, "a", receipt.changes, receipt.certificates), AUTHORITY[0], "the certificate is of 'b'"),
        (Receipt(1, "a", receipt.changes, [certificate]), AUTHORITY[0], "is not what a signed"),
    ):
        with pytest.raises(ReceiptError, match=cause):
            verify_receipt(msgspec.json.encode(altered), authority)
    assert verify_receipt(msgspec.json.encode(receipt), other_authority + AUTHORITY.certificate)


def test_change_after_the_expiry_of_the_certificate_fails():
    group = Group()
    transaction_id = group.commit_values(5, second=10**10)
    group.run_seconds()

    with pytest.raises(ReceiptError, match="later than the certificate's expiry"):
        group.list_values(transaction_id)


def test_receipts_verify_before_and_after_a_key_rotation():
    group = Group()
    first_id = group.commit_values(1)
    group.run_seconds()
    group.members["b"].credentials = issue_credentials(AUTHORITY, "b", generation=2)
    second_id = group.commit_values(2)
    group.run_seconds()

    assert (group.list_values(first_id), group.list_values(second_id)) == ([1], [2])
    assert group.export_receipt(first_id).certificates != group.export_receipt(second_id).certificates


def test_member_that_stops_signing_is_reported_until_it_signs():
    group = Group()
    transaction_id = group.commit_values(1)
    group.run_seconds(10, signers="a")

    assert group.compute_lags() == {"b": 9.5}
    assert group.export_receipt(transaction_id).unsigned_keys == [("pool", "b", START_SECOND)]
    status = PeerStatus("ready", "", 0, {}, [], [], 0, [], [], [], {}, receipt_lags=group.compute_lags())
    assert list(list_notices("a", status)) == ["a: b has not signed the receipt of a change that is 10 s old"]

    group.run_seconds(2)
    assert (group.compute_lags("a"), group.compute_lags("b")) == ({}, {})
    assert group.list_values(transaction_id) == group.list_values(transaction_id, "b", "a") == [1]


@pytest.mark.parametrize("flaw", ["omission", "name", "authority"])
def test_useless_signature_does_not_end_the_lag(flaw):
    group = Group()
    group.commit_values(1)
    transaction_id = group.commit_values(2)
    if flaw == "omission":
        group.members["b"].feed.pop()
    else:
        authority, name = (AUTHORITY, "c") if flaw == "name" else (create_authority("test"), "b")
        group.members["b"].credentials = issue_credentials(authority, name)
    group.run_seconds(3)

    assert list(group.compute_lags()) == ["b"]
    assert isinstance(group.export_receipt(transaction_id), MissingReceipt)


def test_lost_batches_are_requested_after_a_restart_and_in_parts(monkeypatch):
    monkeypatch.setattr(keeper, "MAX_MESSAGE_BATCH_COUNT", 2)
    group = Group()
    transaction_id = group.commit_values(*range(3000))
    group.run_seconds(drops_messages=True)
    for member in group.members.values():
        member.keeper = ReceiptKeeper(member, read_progress(member), group.now)

    group.run_seconds(4)

    assert group.compute_lags() == {}
    assert group.list_values(transaction_id) == list(range(3000))


def test_large_transaction_has_no_receipt_while_only_some_changes_are_stored(monkeypatch):
    monkeypatch.setattr(keeper, "MAX_COMMIT_BYTES", 1)
    group, change_counts = Group(), set()
    member, transaction_id = group.members["a"], group.commit_values(*range(3000))

    async def store_and_export(rows):
        await Member.store_rows(member, rows)
        receipt = group.export_receipt(transaction_id, signer="a")
        change_counts.add(len(receipt.changes) if isinstance(receipt, Receipt) else 0)

    member.store_rows = store_and_export
    group.run_seconds(signers="a")

    assert change_counts == {0, 3000}


def test_member_that_did_not_vote_gets_no_batch_and_is_not_awaited():
    group = Group("abc")
    first_id, second_id = group.commit_values(1), group.commit_values(2, voters="abc")
    group.run_seconds(signers="abc")
    asyncio.run(group.members["a"].keeper.handle_message("c", ReceiptRequest("pool", START_SECOND, [])))

    [(_, _, reply)] = group.messages
    assert [batch.recipients for batch in reply.batches] == [("b", "c")]
    assert group.compute_lags() == {}
    assert group.list_values(second_id, "c", "a") == [2]
    assert group.export_receipt(first_id, "a", "c").unsigned_keys == []


def test_repeated_requests_of_one_pass_get_one_answer():
    group = Group()
    group.commit_values("value")
    group.run_seconds(signers="b", drops_messages=True)
    requests = [("a", ReceiptRequest("pool", START_SECOND, []))] * 100

    asyncio.run(group.members["b"].keeper.handle_messages(requests))

    [(_, receiver, reply)] = group.messages
    assert (receiver, len(reply.batches)) == ("a", 1)
