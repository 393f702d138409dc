//! The memory for the quality codec's models.
//!
//! They take 68 MB for a stream of any size. Taking that from the kernel for each stream costs more
//! than decoding a usual one, so `build.rs` has the codec ask here, and a thread keeps the memory
//! until its [`Decoder`](crate::Decoder) is dropped. The codec sets every model before it reads any,
//! so nothing of one stream can show in the next.

use std::cell::RefCell;
use std::ffi::c_void;

thread_local! {
    static MODELS: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
}

/// The codec calls this once for each stream, and is done with the memory when the stream ends.
#[unsafe(no_mangle)]
extern "C" fn sluice_take_models(bytes: usize) -> *mut c_void {
    MODELS.with_borrow_mut(|models| {
        if size_of_val(&models[..]) < bytes {
            *models = vec![0; bytes.div_ceil(size_of::<u64>())];
            prefer_huge_pages(models);
        }
        models.as_mut_ptr().cast()
    })
}

#[unsafe(no_mangle)]
extern "C" fn sluice_keep_models(_: *mut c_void) {}

pub fn release() {
    MODELS.take();
}

/// All of the memory is written, and then read at random, so huge pages save both faults and misses.
fn prefer_huge_pages(memory: &mut [u64]) {
    #[repr(align(4096))]
    struct Page(#[expect(dead_code)] [u8; 4096]);
    // SAFETY: any bytes are a page, and the advice changes none of them.
    unsafe {
        let pages = memory.align_to_mut::<Page>().1;
        libc::madvise(pages.as_mut_ptr().cast(), size_of_val(pages), libc::MADV_HUGEPAGE);
    }
}
