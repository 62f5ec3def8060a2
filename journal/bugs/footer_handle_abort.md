# A damaged table footer aborted the node at every start

- **Found by:** an independent tester (a model).
- **How it showed:** After seven bytes of a footer were overwritten, every start ended with `std::bad_alloc` and SIGABRT.
- **Cause:** The footer of table format 5 has no checksum, and RocksDB allocates the size in a block handle before it
  compares it with the file.
- **Fix:** Before a store is opened or rebuilt, and before a table is examined for damage, `TableFooter` checks the handles.
  If one ends beyond the file, it erases the magic number. RocksDB then reports the table, which is salvaged as usual.
- **What remains:** See [damaged_footer_aborts_running_node](damaged_footer_aborts_running_node.md).
- **Cost:** One direct read for each table whenever the store is opened. Not measured.
- **Test:** `StoreDamageTest.repairsAFooterWithAHandleBeyondTheFile`.
