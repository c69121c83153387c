# A node with an empty disk accepted an evicted member

**Found by.** An independent tester (a model), clients and guards.

**Symptom.** Member c had joined by publication, and its only partner b had evicted it. While b was down, a started with
an empty disk and accepted c's connections, although it reached three witnesses that refused c. The tester saw no row leave.

**Cause.** A node reported only the evictions of its own file. The witnesses' files had never listed c.

**Fix.** A node also reports a published peer that all of its partners have evicted. It does not forward what it has
learned from witnesses, and a partner forwards nothing. So no cycle of reports outlasts the partners' own.

**Failed attempt.** At first a node announced its report only when its list of nodes changed. After b had restored the
entry, each witness still had the reports of the other two, so none withdrew its own. A node now recomputes its report
after each one that it receives.

**Cost.** One more announcement per connection at an eviction. The message format is unchanged.

**Test.** `tests/operations/test_revocations.py`,
`test_node_with_an_empty_disk_learns_an_eviction_while_the_evicting_partner_is_down`
