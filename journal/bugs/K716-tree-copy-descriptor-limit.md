# K716: `tree copy` failed under a limit of 1,024 descriptors

**Found by** an independent model-run test of the clients.

**Symptom.** A copy of 3,000 small files exited with 1 after `EMFILE`.

**Cause.** Up to 768 files and 128 directories were open at once, whatever the limit.

**Fix.** Blocking calls, unnamed copies and directories each get at most a quarter of `RLIMIT_NOFILE`. The last quarter is for their ancestors.

**Cost.** Less concurrency under a low limit. A batch still takes 64 descriptors, and each level of a deep tree takes up to three.

**Tests.** `trees/copy_fits_descriptor_limit.py`.

An independent test showed that each concurrent directory also holds its ancestors. The concurrency now allows for chains of 16 (`trees/copy_of_nested_directories_fits_descriptor_limit`); many deeper ones can still give `EMFILE` under a low limit.
