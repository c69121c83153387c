# Direct DDL made a member with many functions unreachable

**Found by** an independent tester (a model), SQL port. It is a regression of e9f0927.

**Symptom.** With 1,500 functions that call each other, a new view or `serial` column stalled shared writes for 46.8 s.

**Cause.** Each such change computed two transitive closures for every function, view and table, to find those that reach `nextval`.

**Fix.** One backward search finds the names that may reach it. The closure of such a name is computed when a statement first uses it.

**Cost.** That first statement traverses the call graph twice per such name. Not measured.

**Test.** `tests/backends/postgresql/test_hidden_reads.py::test_call_graph_is_not_traversed_for_each_function`
