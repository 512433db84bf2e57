//! The transfers of `tallyfold bench`, with its flags and its output, for any authenticated store.

mod measure;
mod workload;

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use measure::{Usage, directory_bytes, percentile_ms};
use workload::{Block, KEYS_PER_BATCH, Skew, Workload, key_batches};

const OPENING_BALANCE: u64 = 1_000_000_000;
/// A state is read once before the run if the memory has this much for each account.
const CACHED_BYTES_PER_ACCOUNT: u64 = 256;

#[derive(Parser)]
pub struct Options {
    /// The store's directory, which is loaded once and reused.
    #[arg(long)]
    pub data: PathBuf,
    #[arg(long, value_parser = clap::value_parser!(u64).range(2..))]
    pub accounts: u64,
    /// Sizes the store's caches. Only a control group bounds the kernel's.
    #[arg(long, value_parser = |text: &str| parse_size::parse_size(text))]
    pub memory: u64,
    #[arg(long, value_enum, default_value = "zipf")]
    skew: Skew,
    /// Transfers in a block.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    block: u64,
    /// How long to measure. Zero only loads.
    #[arg(long)]
    seconds: f64,
    /// How long to run before measuring.
    #[arg(long, default_value_t = 2.0)]
    warmup: f64,
    /// Transfers offered each second. Flat out without it.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Accepted for likeness: the output is always JSON.
    #[arg(long)]
    json: bool,
}

impl Options {
    pub fn from_command_line() -> Self {
        Self::parse()
    }

    pub fn is_cached(&self) -> bool {
        self.memory / self.accounts >= CACHED_BYTES_PER_ACCOUNT
    }
}

/// The SHA-256 of an account's state key.
pub type Key = [u8; 32];

/// Waits until a commit is durable. It is called on another thread, beside later commits.
pub type Durable = Box<dyn FnOnce() -> Result<()> + Send>;

/// Keys are always ascending and distinct.
pub trait Store {
    /// Creates accounts, durably.
    fn insert(&mut self, keys: &[Key], balance: u64) -> Result<()>;

    /// Brings accounts into the store's caches.
    fn warm(&mut self, keys: &[Key]) -> Result<()>;

    /// Reads the balances, lets `execute` change them, computes the root and starts the commit.
    fn update(
        &mut self,
        keys: &[Key],
        execute: impl FnOnce(&mut [u64]) -> Result<()>,
    ) -> Result<Durable>;
}

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Loads the store if it is new, runs the transfers and prints the figures.
pub fn run(options: &Options, store: &mut impl Store) -> Result<()> {
    load(options, store)?;
    if options.seconds == 0.0 {
        return Ok(());
    }
    if options.is_cached() {
        key_batches(options.accounts).iter().try_for_each(|keys| store.warm(keys))?;
    }

    let (sender, blocks) = sync_channel(16);
    let mut workload = Workload::new(options.accounts, options.skew, options.seed)?;
    let transfers = options.block;
    thread::spawn(move || while sender.send(workload.next_block(transfers)).is_ok() {});
    let mut blocks = blocks.iter();
    let mut audit = Audit::default();
    offer(options, options.warmup, store, &mut blocks, &mut audit)?;

    let before = Usage::now()?;
    let start = Instant::now();
    let mut latencies = offer(options, options.seconds, store, &mut blocks, &mut audit)?;
    let seconds = start.elapsed().as_secs_f64().max(options.seconds);
    let after = Usage::now()?;

    latencies.sort();
    let transfers = (latencies.len() as u64 * options.block) as f64;
    let figures = serde_json::json!({
        "txns_per_second": transfers / seconds,
        "p50_ms": percentile_ms(&latencies, 0.5),
        "p99_ms": percentile_ms(&latencies, 0.99),
        "state_bytes": directory_bytes(&options.data)?,
        "peak_rss_bytes": after.peak_rss_bytes,
        "disk_reads_per_txn": (after.read_pages - before.read_pages) as f64 / transfers,
        "bytes_written_per_txn": (after.written_bytes - before.written_bytes) as f64 / transfers,
        "cpu_cores": (after.cpu_seconds - before.cpu_seconds) / seconds,
    });
    println!("{figures}");
    Ok(())
}

fn load(options: &Options, store: &mut impl Store) -> Result<()> {
    let marker = options.data.join("accounts");
    let accounts = options.accounts.to_string();
    if let Ok(loaded) = fs::read_to_string(&marker) {
        ensure!(loaded == accounts, "the directory holds {loaded} accounts");
        return Ok(());
    }
    // A thin spread goes first, because an ordered index that is empty ahead of a new key searches
    // all of that emptiness for its successor.
    let spread = key_batches(options.accounts.min(KEYS_PER_BATCH as u64));
    for keys in spread.into_iter().chain(key_batches(options.accounts)) {
        store.insert(&keys, OPENING_BALANCE).context("loading")?;
    }
    Ok(fs::write(marker, accounts)?)
}

/// Commits blocks for a while, and returns each one's time from being due to being durable.
fn offer(
    options: &Options,
    seconds: f64,
    store: &mut impl Store,
    blocks: &mut impl Iterator<Item = Block>,
    audit: &mut Audit,
) -> Result<Vec<Duration>> {
    let (sender, commits) = sync_channel::<(Instant, Durable)>(4);
    let waiter = thread::spawn(move || {
        let wait = |(due, durable): (Instant, Durable)| durable().map(|()| due.elapsed());
        commits.iter().map(wait).collect()
    });
    let start = Instant::now();
    let end = start + Duration::from_secs_f64(seconds);
    for (index, block) in (0..).zip(blocks) {
        let due = options.rate.map_or_else(Instant::now, |rate| {
            start + Duration::from_secs_f64((index * options.block) as f64 / rate)
        });
        if due.max(Instant::now()) >= end {
            break;
        }
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let durable = store.update(&block.keys, |balances| audit.execute(&block, balances))?;
        if sender.send((due, durable)).is_err() {
            break;
        }
    }
    drop(sender);
    waiter.join().expect("waiting for a commit panicked")
}

/// Checks that a sample of the accounts always read back what was last written to them.
#[derive(Default)]
struct Audit {
    written: HashMap<Key, u64>,
}

impl Audit {
    fn execute(&mut self, block: &Block, balances: &mut [u64]) -> Result<()> {
        let sample = || block.keys.iter().enumerate().filter(|(_, key)| key[31] < 4);
        for (index, key) in sample() {
            let is_right = self.written.get(key).is_none_or(|&last| last == balances[index]);
            ensure!(is_right, "the store returned a wrong balance");
        }
        block.execute(balances);
        self.written.extend(sample().map(|(index, key)| (*key, balances[index])));
        Ok(())
    }
}
