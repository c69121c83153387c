"""What both ends of the connection between a peer and its trial worker do."""

import pickle

from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.server.trial_worker.messages import ObservedNames
from dejima.server.workers.channel import Channel


class AdapterChannel(Channel):
    """Messages are pickled, which keeps tuples and the types of parameters."""

    adapter: PostgresqlDatabase

    def __init__(self) -> None:
        super().__init__(pickle.loads, pickle.dumps)
        self._sent_name_count = 0

    def send_with_names(self, message: object) -> None:
        """Send `message` at once, after the names that `adapter` has observed. Those sets only grow."""
        name_sets = self.adapter.store.sequences.logged_names, self.adapter.executor.claims.key_names
        if (name_count := sum(map(len, name_sets))) > self._sent_name_count:
            self._sent_name_count = name_count
            self.send_message(ObservedNames(*name_sets))
        self.send_message(message)
        self.flush_messages()

    def add_names(self, message: ObservedNames) -> None:
        self.adapter.store.sequences.logged_names |= message.sequence_names
        self.adapter.executor.claims.key_names |= message.claim_key_names
