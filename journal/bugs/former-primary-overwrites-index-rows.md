# A former primary overwrote uncopied rows of a full-text index

**Found by.** A developer (a model), standbys, by reading.

**Symptom.** A primary died with a direct row in an FTS5 table that triggers also write. It returned, took the new primary's
index, and kept no `.replaced` file.

**Cause.** Only unmanaged tables were compared, because an index's segments depend on how commits were batched.

**Fix.** The shadow tables `_content` and `_docsize` do not. The former primary compares them with the export of the same
position. Without those tables, or before a copy of the whole file, it keeps its file.

**Cost.** It also keeps a file needlessly if the new primary has written the index directly.

**Test.** `test_former_primary_keeps_its_file_only_with_uncopied_index_rows`
