//! Commonware's ordered `current` QMDB under the transfers of `tallyfold bench`. It is set up as
//! its own benchmarks are for large key sets, and overlaps each block's sync with the next block.

use std::num::NonZeroUsize;

use anyhow::{Context as _, Result};
use commonware_cryptography::{Sha256, sha256::Digest};
use commonware_parallel::Rayon;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::{Config, Context, Runner};
use commonware_runtime::{BLOB_PAGE_SIZE, Runner as _, Strategizer as _, Supervisor as _};
use commonware_storage::journal::contiguous::fixed::Config as JournalConfig;
use commonware_storage::merkle::{full::Config as MerkleConfig, mmb};
use commonware_storage::qmdb::any::batch::Slot;
use commonware_storage::qmdb::current::{FixedConfig, ordered::fixed::partitioned};
use commonware_storage::qmdb::floor::Proportional;
use commonware_storage::translator::FourCap;
use commonware_utils::{NZU64, NZUsize};
use peer_harness::{Durable, Key, Options, Store, cores};
use tokio::runtime::Handle;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The index in memory is split by the first `P` bytes of the key. Two are enough for this many.
const MAX_ACCOUNTS_FOR_TWO_BYTES: u64 = 30_000_000;
const BITMAP_CHUNK_BYTES: usize = 32;

type Db<const P: usize> = partitioned::Db<
    mmb::Family,
    Context,
    Digest,
    u64,
    Sha256,
    FourCap,
    P,
    BITMAP_CHUNK_BYTES,
    Rayon,
>;

struct Qmdb<const P: usize> {
    /// A write consumes the database, and gives it back only if it succeeds.
    db: Option<Db<P>>,
    runtime: Handle,
}

async fn open<const P: usize>(context: &Context, options: &Options) -> Result<Db<P>> {
    // The kernel's page cache has the rest of the memory.
    let cache_pages = usize::try_from(options.memory / 4 / u64::from(BLOB_PAGE_SIZE))?;
    let page_cache = CacheRef::new(page_size(BLOB_PAGE_SIZE), NonZeroUsize::try_from(cache_pages)?);
    // More threads than this measured no faster.
    let threads = NonZeroUsize::try_from(cores().min(8))?;
    let items_per_blob = NZU64!(10_000_000);
    let buffer_bytes = NZUsize!(2 << 20);
    let config = FixedConfig {
        merkle_config: MerkleConfig {
            journal_partition: "merkle-journal".into(),
            metadata_partition: "merkle-metadata".into(),
            items_per_blob,
            write_buffer: buffer_bytes,
            replay_buffer: buffer_bytes,
            strategy: context.strategy(threads),
            page_cache: page_cache.clone(),
        },
        journal_config: JournalConfig {
            partition: "log".into(),
            items_per_blob,
            page_cache,
            write_buffer: buffer_bytes,
            replay_buffer: buffer_bytes,
        },
        grafted_metadata_partition: "grafted-metadata".into(),
        translator: FourCap,
        init_cache: Some(NZUsize!(1 << 18)),
        init_buffer: buffer_bytes,
        // Opening reads each overwritten operation, one at a time in each task.
        init_concurrency: NZUsize!(64),
    };
    let db = Db::<P>::init(context.child("db"), config, None).await?;
    // Dropping the history of earlier runs here keeps that work out of the measurement.
    let boundary = db.sync_boundary();
    Ok(db.prune(boundary).await?)
}

fn digests(keys: &[Key]) -> Vec<Digest> {
    keys.iter().map(|key| Digest::from(*key)).collect()
}

impl<const P: usize> Store for Qmdb<P> {
    fn insert(&mut self, keys: &[Key], balance: u64) -> Result<()> {
        let db = self.db.take().context("an earlier write failed")?;
        self.runtime.block_on(async {
            let mut batch = db.new_batch();
            for key in digests(keys) {
                batch = batch.write(key, Some(balance));
            }
            let batch = batch.merkleize(&db, None, &mut Proportional).await?;
            self.db = Some(db.apply_batch(batch).await?.sync().await?);
            Ok(())
        })
    }

    fn warm(&mut self, keys: &[Key]) -> Result<()> {
        let db = self.db.as_ref().context("an earlier write failed")?;
        let keys = digests(keys);
        let keys: Vec<&Digest> = keys.iter().collect();
        self.runtime.block_on(db.new_batch().get_many(&keys, db))?;
        Ok(())
    }

    fn update(
        &mut self,
        keys: &[Key],
        execute: impl FnOnce(&mut [u64]) -> Result<()>,
    ) -> Result<Durable> {
        let db = self.db.take().context("an earlier write failed")?;
        let keys = digests(keys);
        let keys: Vec<&Digest> = keys.iter().collect();
        let (db, synced) = self.runtime.block_on(async {
            let (balances, staged) = db.new_batch().stage(&keys, &db).await?;
            let balances: Option<Vec<u64>> = balances.into_iter().collect();
            let mut balances = balances.context("an account is missing")?;
            execute(&mut balances)?;
            let slots = balances.into_iter().map(Slot::Put).collect();
            let batch = staged.merkleize(slots, Vec::new(), None, &db, &mut Proportional).await?;
            anyhow::Ok(db.apply_batch(batch).await?.start_sync().await?)
        })?;
        self.db = Some(db);
        let runtime = self.runtime.clone();
        Ok(Box::new(move || Ok(runtime.block_on(synced)?)))
    }
}

async fn run<const P: usize>(context: &Context, options: &Options) -> Result<()> {
    let db = Some(open::<P>(context, options).await?);
    let mut store = Qmdb { db, runtime: Handle::current() };
    tokio::task::block_in_place(|| peer_harness::run(options, &mut store))
}

fn main() -> Result<()> {
    let options = Options::from_command_line();
    let config = Config::default()
        .with_worker_threads(cores())
        .with_storage_directory(options.data.join("qmdb"));
    Runner::new(config).start(|context| async move {
        if options.accounts <= MAX_ACCOUNTS_FOR_TWO_BYTES {
            run::<2>(&context, &options).await
        } else {
            run::<3>(&context, &options).await
        }
    })
}
