//! An allocator for the tests that bound memory.

use std::alloc::{GlobalAlloc, Layout, System};

/// The system's allocator. It reports the size of each block that it gives out, and with a minus
/// that of each block that it takes back. Growing a vector holds both the old block and the new.
pub struct ReportingAllocator(pub fn(isize));

// SAFETY: every call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for ReportingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0(layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        self.0(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}
