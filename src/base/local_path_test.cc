#include "base/local_path.h"

#include <gtest/gtest.h>

namespace tallyfold {
namespace {

TEST(LocalPath, RefusesEverySpellingOfAnotherPlace) {
  for (const char* path :
       {"s3://ledger/north", "S3://ledger", "s3:/ledger", "s3:", "s3:2030/north", "file:///backups",
        " gs://ledger", "/srv/s3://ledger", "./https://host/x", "me@host:backups", "nas01:/backups",
        "10.0.0.11:9000/ledger", "arn:aws:s3:::ledger", "[::1]:backups"}) {
    EXPECT_EQ(CheckLocalPath(path).code(), Code::kInvalid) << path;
  }
}

TEST(LocalPath, TakesOtherPathsWithColons) {
  for (const char* path : {"", "-", "backups", "/srv//backups", "./s3:/ledger", "/srv/a:b", "a/b:c",
                           "backup-2030-01-31T17:00:00+01:00/north", "17:30.jsonl"}) {
    EXPECT_TRUE(CheckLocalPath(path).ok()) << path;
  }
}

}  // namespace
}  // namespace tallyfold
