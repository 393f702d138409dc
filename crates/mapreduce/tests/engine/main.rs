//! The engine, through its public interface, with jobs made for the purpose.

mod pairs;
mod tasks;
