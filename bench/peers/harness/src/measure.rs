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
    pub cpu_seconds: f64,
}

impl Usage {
    pub fn now() -> Result<Self> {
        Ok(Self {
            read_pages: counter("/proc/self/io", "read_bytes:")? / 4096,
            written_bytes: counter("/proc/self/io", "write_bytes:")?,
            peak_rss_bytes: counter("/proc/self/status", "VmHWM:")? * 1024,
            cpu_seconds: cpu_seconds()?,
        })
    }
}

fn counter(path: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let number = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    Ok(number.with_context(|| format!("{path} has no {name}"))?.parse()?)
}

fn cpu_seconds() -> Result<f64> {
    const TICKS_PER_SECOND: f64 = 100.0;
    let text = fs::read_to_string("/proc/self/stat")?;
    let (_, after_name) = text.rsplit_once(')').context("/proc/self/stat has no name")?;
    let user_and_system = after_name.split_whitespace().skip(11).take(2);
    let ticks: Result<f64, _> = user_and_system.map(str::parse::<f64>).sum();
    Ok(ticks? / TICKS_PER_SECOND)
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
