//! Real workers on real sockets, with a leader that follows each test's script.

mod clock;
mod input;
mod probe;
mod script;
mod sessions;
mod transfers;
