//! Buffers that one batch of slices leaves for the next, since fresh memory costs a fault for each page.
//!
//! A new buffer is made only after spare ones of as many bytes have been freed. So all buffers together
//! never take much more than those that were in use at one time.

#[derive(Default)]
pub struct Buffers {
    /// By ascending capacity.
    spare: Vec<Vec<u8>>,
}

/// The allocator keeps smaller buffers well enough.
const MIN_SPARE_BYTES: usize = 4096;

impl Buffers {
    /// A buffer of so many bytes, which may be any.
    pub fn take(&mut self, bytes: usize) -> Vec<u8> {
        let index = self.spare.partition_point(|spare| spare.capacity() < bytes);
        let fits = |spare: &Vec<u8>| spare.capacity() <= bytes + bytes / 4;
        let mut buffer = if self.spare.get(index).is_some_and(fits) {
            self.spare.remove(index)
        } else {
            let (mut freed_bytes, mut index) = (0, index);
            while bytes >= MIN_SPARE_BYTES && freed_bytes < bytes && !self.spare.is_empty() {
                index = index.saturating_sub(1);
                freed_bytes += self.spare.remove(index).capacity();
            }
            Vec::with_capacity(bytes + bytes / 8)
        };
        buffer.resize(bytes, 0);
        buffer
    }

    pub fn take_zeros(&mut self, bytes: usize) -> Vec<u8> {
        let mut buffer = self.take(bytes);
        buffer.fill(0);
        buffer
    }

    pub fn give(&mut self, buffer: Vec<u8>) {
        if buffer.len() >= MIN_SPARE_BYTES {
            let index = self.spare.partition_point(|spare| spare.capacity() < buffer.capacity());
            self.spare.insert(index, buffer);
        }
    }
}
