# K408: the status page and the metrics showed private paths

A model-run audit read `/private/secret-project`, below a directory of mode 0700, from `/metrics` as `nobody`.

The node now resolves a burst's directory from its inode, and ends the path at the first directory that the group or others may not list. Mode 0711 hides names too. A result is kept for a minute, because each name costs a scan of its parent.

Showing only inode numbers would have made the dashboard useless for shared trees. Checking the mount's path from the top needs `LookUp`, whose lease would delay changes of those directories.

Test: `administration/status_page_hides_private_paths`.
