# Applied settings took no effect

**Found by** two models, which tested changes of the fleet and field use.

**How it showed.** `fleet apply` printed "Changed" for `transmit`, and that node ignored it. The last `traffic_weight` could not return to 1.

**Cause.** A node skipped its own member, and the weight 1 stood for an absent key.

**Fix.** A node takes its own settings from the document. For `name`, `listen` and `api` it lists `cluster_file_outdated` instead, because a wrong one could
keep it from starting. The document records whether its weights came from the file.

**Cost.** A setting that only a node's own file has is overridden.

**Test.** `test_fleet_outdated_nodes.py`.
