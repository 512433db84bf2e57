//! The accounts and the traffic, drawn as in src/settlement/workload.h.

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::Key;

pub const KEYS_PER_BATCH: usize = 500_000;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Skew {
    Zipf,
    Uniform,
}

/// Hashing scatters the popular accounts over the keys.
fn key_of(account: u64) -> Key {
    Sha256::digest(account.to_be_bytes()).into()
}

/// Every account's key, in ascending batches. A batch holds a narrow run from each 64th of the
/// keys: narrow runs touch few pages, and NOMT shares its work out by the first six bits.
pub fn key_batches(accounts: u64) -> Vec<Vec<Key>> {
    let mut keys: Vec<Key> = (0..accounts).into_par_iter().map(key_of).collect();
    keys.par_sort_unstable_by_key(|key| u32::from_be_bytes([key[0], key[1], key[2], key[3]]) << 6);
    keys.par_chunks_mut(KEYS_PER_BATCH).for_each(|batch| batch.sort_unstable());
    keys.chunks(KEYS_PER_BATCH).map(<[Key]>::to_vec).collect()
}

pub struct Block {
    /// Ascending and distinct.
    pub keys: Vec<Key>,
    /// The payer and the payee, as indexes of `keys`, and the amount.
    transfers: Vec<(usize, usize, u64)>,
}

impl Block {
    pub fn execute(&self, balances: &mut [u64]) {
        for &(from, to, amount) in &self.transfers {
            if balances[from] >= amount {
                balances[from] -= amount;
                balances[to] += amount;
            }
        }
    }
}

pub struct Workload {
    accounts: u64,
    zipf: Option<Zipf<f64>>,
    random: SmallRng,
}

impl Workload {
    pub fn new(accounts: u64, skew: Skew, seed: u64) -> Result<Self> {
        let zipf = match skew {
            Skew::Zipf => Some(Zipf::new(accounts as f64, 0.99)?),
            Skew::Uniform => None,
        };
        Ok(Self { accounts, zipf, random: SmallRng::seed_from_u64(seed) })
    }

    pub fn next_block(&mut self, transfers: u64) -> Block {
        let sides = (0..transfers).flat_map(|_| self.pick_pair()).map(key_of);
        let mut sides: Vec<(Key, usize)> = sides.zip(0..).collect();
        sides.sort_unstable();
        let mut keys = Vec::new();
        let mut indexes = vec![0; sides.len()];
        for (key, side) in sides {
            if keys.last() != Some(&key) {
                keys.push(key);
            }
            indexes[side] = keys.len() - 1;
        }
        let transfers = indexes
            .chunks(2)
            .map(|pair| (pair[0], pair[1], self.random.random_range(1..=100)))
            .collect();
        Block { keys, transfers }
    }

    fn pick_pair(&mut self) -> [u64; 2] {
        let from = self.pick();
        loop {
            let to = self.pick();
            if to != from {
                return [from, to];
            }
        }
    }

    fn pick(&mut self) -> u64 {
        match self.zipf {
            Some(zipf) => self.random.sample(zipf) as u64 - 1,
            None => self.random.random_range(0..self.accounts),
        }
    }
}
