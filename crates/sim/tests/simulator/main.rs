mod cleaner;
mod hand_over_model;
mod scenarios;
mod seeds;
mod step_crashes;
mod stored_cluster;
mod write_retries;
