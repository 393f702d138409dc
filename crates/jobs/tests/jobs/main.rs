//! Each job, run through the registry and the engine at many split sizes, against an outside tool.

mod fixture;
mod kmers;
mod sort;
mod stream;
mod stream_refusals;
mod stream_shells;
mod stream_traps;
mod wordcount;
