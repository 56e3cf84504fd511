"""Each `run_` function is one process of the load, and runs until `stop_flag` is set."""
