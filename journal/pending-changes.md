# Changes that are written and not yet on main

Each is a parent of a merge that keeps main's tree, so `git cherry-pick` applies it. They were held back because their tests had not all run, or had failed.

| Commit | Change | State |
|---|---|---|
| a1a5c26c | Two simulator tests of padding, one of them of the ambiguous `ESTALE` | They pass; not linted |
