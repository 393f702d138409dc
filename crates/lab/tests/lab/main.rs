//! The lab itself, with plain programs behind it and no engine.

mod boxes;
mod faults;
mod lifetime;
mod meter;
mod rig;
mod switch;
