//! Compares each kernel with libdeflate.
