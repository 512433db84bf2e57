-- AMOUNT is NUMERIC in PostgreSQL. In SQLite it is TEXT, since its numbers cannot hold every amount.
-- LOOKUP is a hash index in PostgreSQL, whose trees cannot hold the longest names.

-- Its one row changes in the same transaction as all the others.
CREATE TABLE progress (
  format BIGINT NOT NULL,
  prefixes TEXT NOT NULL,
  header TEXT NOT NULL,          -- In hex, of the last version that the tables hold. Empty at first.
  time BIGINT NOT NULL,          -- That version's.
  first_version BIGINT NOT NULL, -- The one whose state they began from.
  first_time BIGINT NOT NULL
);

CREATE TABLE accounts (
  number BIGINT PRIMARY KEY,     -- The mirror's own.
  name TEXT NOT NULL,
  asset TEXT NOT NULL,
  balance AMOUNT NOT NULL,
  drawn AMOUNT NOT NULL,
  credit AMOUNT NOT NULL,
  held AMOUNT NOT NULL,
  block TEXT NOT NULL,
  declared BOOLEAN NOT NULL,
  closed BOOLEAN NOT NULL,
  opening AMOUNT NOT NULL,       -- The balance less drawn credit, at first_version.
  debits AMOUNT NOT NULL,        -- The sums of its entries.
  credits AMOUNT NOT NULL
);
CREATE INDEX accounts_by_name ON accounts LOOKUP (name);

-- The open ones, from or to the bank's accounts.
CREATE TABLE holds (
  digest TEXT PRIMARY KEY,       -- Of the next three.
  id TEXT NOT NULL,
  payer TEXT NOT NULL,
  payee TEXT NOT NULL,
  amount AMOUNT NOT NULL,
  expires BIGINT NOT NULL
);
CREATE INDEX holds_by_expiry ON holds (expires, digest);

-- The groups and payments that ran and have entries, and the bank's own that have none.
CREATE TABLE payments (
  version BIGINT NOT NULL,
  place BIGINT NOT NULL,         -- Its index in that version.
  time BIGINT NOT NULL,
  reference TEXT NOT NULL,
  outcome TEXT NOT NULL,
  step BIGINT,
  PRIMARY KEY (version, place)
) CLUSTERED;
CREATE INDEX payments_by_reference ON payments LOOKUP (reference);

CREATE TABLE entries (
  version BIGINT NOT NULL,
  place BIGINT NOT NULL,
  line BIGINT NOT NULL,
  time BIGINT NOT NULL,
  account BIGINT NOT NULL,       -- Its number.
  kind TEXT NOT NULL,
  id TEXT NOT NULL,
  reference TEXT NOT NULL,
  counterparty TEXT NOT NULL,
  amount AMOUNT NOT NULL,        -- Below zero for a debit.
  balance AMOUNT NOT NULL,       -- After it, less drawn credit.
  PRIMARY KEY (version, place, line)
) CLUSTERED;
CREATE INDEX entries_by_account ON entries (account, time, version, place, line);
