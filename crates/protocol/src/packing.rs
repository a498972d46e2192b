//! The one compression of copies, large entries and long messages.
//!
//! A storm's requests, receipts and statuses differ in little but their pseudonyms. Zstandard removes
//! the repetition faster than any link could carry it.

/// The fastest level that still codes what repeats in few bits.
const LEVEL: i32 = 1;

/// Compresses `plain`.
pub fn pack(plain: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(plain, LEVEL).expect("compressing in memory cannot fail")
}

/// The inverse of [`pack`], unless `packed` is malformed or holds more than `bytes_max`.
pub fn unpack(packed: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
    let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    let bytes = usize::try_from(bytes)
        .ok()
        .filter(|&bytes| bytes <= bytes_max)?;
    zstd::bulk::decompress(packed, bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_input_within_the_bound_is_unpacked() {
        let plain = vec![7; 100_000];
        let packed = pack(&plain);
        assert!(packed.len() < 100);
        assert_eq!(unpack(&packed, plain.len() - 1), None);
        assert_eq!(unpack(&packed[..packed.len() - 1], plain.len()), None);
        assert_eq!(unpack(&packed.repeat(2), plain.len()), None);
        assert_eq!(unpack(&packed, plain.len()), Some(plain));
    }
}
