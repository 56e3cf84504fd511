//! Tests of the crate's public interface.

mod batching;
mod calls;
mod credentials;
mod faults;
mod fixture;
mod malformed_input;
mod overload;
mod relay;
mod tls;
mod versions;
