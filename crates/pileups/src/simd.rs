//! Chooses which vector instructions the map uses, so that one program runs on every processor.
//!
//! The choice changes only speed, never a count or an error. A [`Simd`] can only be had for
//! instructions that this processor has, so holding one is the proof that a call to a function with
//! `#[target_feature]` needs. The variable `SLUICE_SIMD` caps the choice, for tests and benchmarks.

use std::sync::LazyLock;

/// The environment variable that names the widest [`Width`] to use.
const CAP_VARIABLE: &str = "SLUICE_SIMD";

/// A set of instructions. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Width {
    /// What every processor of the target has.
    Portable,
    /// `avx2,bmi1,bmi2,lzcnt,popcnt`: Intel since Haswell, and AMD since Zen.
    Avx2,
    /// Also `avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vbmi2`: Intel's servers since Ice
    /// Lake, and AMD since Zen 4. Earlier ones lower their clock for AVX-512, and are left out.
    Avx512,
}

/// A width that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Simd(Width);

impl Simd {
    /// The width that every processor has.
    pub const PORTABLE: Simd = Simd(Width::Portable);

    /// The widest that the processor has and `SLUICE_SIMD` allows. A value that names no width
    /// allows only the portable one.
    pub fn chosen() -> Simd {
        #[cfg(feature = "oracle")]
        if let Some(simd) = crate::oracle::SIMD.get() {
            return simd;
        }
        static CHOSEN: LazyLock<Simd> = LazyLock::new(|| {
            let cap = std::env::var(CAP_VARIABLE).ok().filter(|name| !name.is_empty());
            Simd::widest_within(cap.as_deref())
        });
        *CHOSEN
    }

    /// Every width that the processor has, the portable one first. Tests run each.
    pub fn available() -> impl Iterator<Item = Simd> {
        let widest = detect();
        let widths = [Width::Portable, Width::Avx2, Width::Avx512];
        widths.into_iter().filter(move |width| *width <= widest).map(Simd)
    }

    /// Which instructions may be used.
    #[inline]
    pub fn width(self) -> Width {
        self.0
    }

    fn widest_within(cap: Option<&str>) -> Simd {
        let named = |name| clap::ValueEnum::from_str(name, true).unwrap_or(Width::Portable);
        Simd(detect().min(cap.map_or(Width::Avx512, named)))
    }
}

#[cfg(target_arch = "x86_64")]
fn detect() -> Width {
    macro_rules! has {
        ($($feature:tt),+) => { $(std::arch::is_x86_feature_detected!($feature))&&+ };
    }
    let avx2 = has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt");
    let avx512 = has!("avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi", "avx512vbmi2");
    match (avx2, avx512) {
        (true, true) => Width::Avx512,
        (true, false) => Width::Avx2,
        (false, _) => Width::Portable,
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn detect() -> Width {
    Width::Portable
}

/// For each byte, the places of the bits that are set. AVX2 needs them to compress a vector.
#[cfg(target_arch = "x86_64")]
pub static SET_BITS: [[u8; 8]; 256] = {
    let (mut places, mut byte) = ([[0; 8]; 256], 0usize);
    while byte < 256 {
        let (mut rest, mut count) = (byte, 0);
        while rest != 0 {
            places[byte][count] = rest.trailing_zeros() as u8;
            (rest, count) = (rest & (rest - 1), count + 1);
        }
        byte += 1;
    }
    places
};

#[cfg(test)]
mod tests {
    use super::{Simd, Width};

    #[test]
    fn a_cap_only_narrows_the_choice() {
        let widest = Simd::available().last().unwrap();
        assert_eq!(Simd::widest_within(None), widest);
        assert_eq!(Simd::widest_within(Some("avx512")), widest);
        assert_eq!(Simd::widest_within(Some("AVX2")).width(), widest.width().min(Width::Avx2));
        assert_eq!(Simd::widest_within(Some("portable")), Simd::PORTABLE);
        assert_eq!(Simd::widest_within(Some("off")), Simd::PORTABLE);
    }
}
