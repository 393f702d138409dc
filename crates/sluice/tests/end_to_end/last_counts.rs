//! The last counts of a file whose reads are gone stay, until their owner confirms the loss.

mod archived;
mod shared_files;
mod upgraded;
