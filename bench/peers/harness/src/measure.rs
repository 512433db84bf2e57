use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

/// What the kernel has counted for this process.
pub struct Usage {
    /// The kernel counts bytes and not requests, so a read is taken to be 4 KiB.
    pub read_pages: u64,
    pub written_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl Usage {
    pub fn now() -> Result<Self> {
        Ok(Self {
            read_pages: counter("/proc/self/io", "read_bytes:")? / 4096,
            written_bytes: counter("/proc/self/io", "write_bytes:")?,
            peak_rss_bytes: counter("/proc/self/status", "VmHWM:")? * 1024,
        })
    }
}

fn counter(path: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let number = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(number.with_context(|| format!("{path} has no {name}"))?.parse()?)
}

pub fn directory_bytes(path: &Path) -> Result<u64> {
    let metadata = fs::metadata(path)?;
    if !metadata.is_dir() {
        return Ok(metadata.blocks() * 512);
    }
    fs::read_dir(path)?.map(|entry| directory_bytes(&entry?.path())).sum()
}

pub fn percentile_ms(sorted: &[Duration], fraction: f64) -> Option<f64> {
    let rank = (sorted.len() as f64 * fraction).ceil() as usize;
    Some(sorted.get(rank.checked_sub(1)?)?.as_secs_f64() * 1000.0)
}
