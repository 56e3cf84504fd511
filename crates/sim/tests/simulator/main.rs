mod hand_over_model;
mod scenarios;
mod seeds;
