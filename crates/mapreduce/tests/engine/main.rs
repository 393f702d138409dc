//! The engine, through its public interface, with jobs made for the purpose.

mod damage;
mod input;
mod local;
mod memory;
mod pairs;
mod stages;
mod strips;
mod tasks;
mod typed;
