//! NOMT under the transfers of `tallyfold bench`, with its default hash, BLAKE3. Its warm-up of
//! Merkle paths is left off, as by default, because that measured faster.

use anyhow::{Context, Result};
use nomt::hasher::Blake3Hasher;
use nomt::{KeyReadWrite, Nomt, Session, SessionParams};
use peer_harness::{Durable, Key, Options, Store, cores};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A session's reads block, so it takes many threads to keep a disk busy.
const READERS_PER_CORE: usize = 4;

struct NomtStore {
    nomt: Nomt<Blake3Hasher>,
    readers: ThreadPool,
}

/// Each level of the page tree has 64 times the pages of the last, and NOMT stores no page with
/// under 20 keys below it. The table is sized to stay under half full.
fn hashtable_buckets(accounts: u64) -> Result<u32> {
    let levels = (0..).map(|level| 64u64.pow(level));
    let pages: u64 = levels.take_while(|pages| accounts / pages >= 8).sum();
    Ok(u32::try_from((pages * 5 / 2).max(64_000))?)
}

impl NomtStore {
    fn open(options: &Options) -> Result<Self> {
        let share_mib = |percent: u64| ((options.memory >> 20) * percent / 100).max(1) as usize;
        let mut settings = nomt::Options::new();
        settings.path(options.data.join("nomt"));
        settings.hashtable_buckets(hashtable_buckets(options.accounts)?);
        settings.commit_concurrency(cores());
        settings.page_cache_size(share_mib(55));
        settings.leaf_cache_size(share_mib(30));
        settings.page_cache_upper_levels(if options.is_cached() { 3 } else { 2 });
        settings.prepopulate_page_cache(true);
        let readers = if options.is_cached() { cores() } else { READERS_PER_CORE * cores() };
        Ok(Self {
            nomt: Nomt::open(settings)?,
            readers: ThreadPoolBuilder::new().num_threads(readers).build()?,
        })
    }
}

fn read_balance(session: &Session<Blake3Hasher>, key: &Key) -> Result<u64> {
    let bytes = session.read(*key)?.context("an account is missing")?;
    Ok(u64::from_be_bytes(bytes.as_slice().try_into()?))
}

fn write_of(key: &Key, balance: u64) -> (Key, KeyReadWrite) {
    (*key, KeyReadWrite::Write(Some(balance.to_be_bytes().to_vec())))
}

impl Store for NomtStore {
    fn insert(&mut self, keys: &[Key], balance: u64) -> Result<()> {
        let session = self.nomt.begin_session(SessionParams::default());
        let writes = keys.iter().map(|key| write_of(key, balance)).collect();
        session.finish(writes)?.commit(&self.nomt)
    }

    fn warm(&mut self, keys: &[Key]) -> Result<()> {
        let read = |key: &Key| self.nomt.read(*key).map(drop);
        self.readers.install(|| keys.par_iter().try_for_each(read))
    }

    // A commit excludes every session, so blocks cannot overlap.
    fn update(
        &mut self,
        keys: &[Key],
        execute: impl FnOnce(&mut [u64]) -> Result<()>,
    ) -> Result<Durable> {
        let session = self.nomt.begin_session(SessionParams::default());
        let read = |key| read_balance(&session, key);
        let mut balances: Vec<u64> =
            self.readers.install(|| keys.par_iter().map(read).collect::<Result<_>>())?;
        execute(&mut balances)?;
        let writes = keys.iter().zip(balances).map(|(key, balance)| write_of(key, balance));
        session.finish(writes.collect())?.commit(&self.nomt)?;
        Ok(Box::new(|| Ok(())))
    }
}

fn main() -> Result<()> {
    let options = Options::from_command_line();
    std::fs::create_dir_all(&options.data)?;
    peer_harness::run(&options, &mut NomtStore::open(&options)?)
}
