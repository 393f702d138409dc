//! Each job, run through the registry and the engine at many split sizes, against an outside tool.

mod kmers;
mod sandbox;
mod sort;
mod stream;
mod wordcount;
