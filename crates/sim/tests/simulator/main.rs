mod cleaner;
mod hand_over_model;
mod read_errors;
mod scenarios;
mod seeds;
mod step_crashes;
mod stored_cluster;
mod write_retries;
