#include "stores/paged/tree/node_record.h"

#include "stores/paged/format/record.h"

namespace tallyfold::paged {
namespace {

// In the shape of a bucket's root.
constexpr std::uint8_t kDeltaFollowsFlag = 1 << 7;

}  // namespace

// A left child's id is odd. Naming the right one instead says that a root follows.
void PutNodeRecord(std::string& out, const NodeRecord& record) {
  PutVarint(out, record.id);
  if (record.left_child != 0) {
    PutVarint(out, record.left_child - record.id + (record.root ? 1 : 0));
    PutVarint(out, record.split_position);
    PutBytes(out, record.chain);
    if (record.root) PutSubtree(out, *record.root);
    return;
  }
  PutVarint(out, 0);
  PutFixed64(out, record.page.word);
  PutByte(out, static_cast<std::uint8_t>(record.root->shape) |
                   (record.delta.empty() ? 0 : kDeltaFollowsFlag));
  PutHash(out, record.root->hash);
  if (!record.delta.empty()) PutBytes(out, record.delta);
}

NodeRecord ReadNodeRecord(Reader& reader, std::uint64_t node_count) {
  NodeRecord record;
  record.id = reader.ReadVarint();
  const std::uint64_t distance = reader.ReadVarint();
  if (record.id >= node_count || distance >= node_count) reader.Fail();
  if (distance == 0) {
    record.page = {reader.ReadFixed64()};
    const std::uint8_t tag = reader.ReadByte();
    const auto shape = static_cast<Subtree::Shape>(tag % kDeltaFollowsFlag);
    if (shape > Subtree::Shape::kInner) reader.Fail();
    record.root = {reader.ReadHash(), shape};
    if (tag >= kDeltaFollowsFlag) record.delta = reader.ReadBytes();
    return record;
  }
  const bool has_root = (record.id + distance) % 2 == 0;
  record.left_child = record.id + distance - (has_root ? 1 : 0);
  if (record.left_child <= record.id || record.left_child + 1 >= node_count) reader.Fail();
  record.split_position = reader.ReadVarint();
  record.chain = reader.ReadBytes();
  if (has_root) record.root = ReadSubtree(reader);
  return record;
}

void PutAmendment(std::string& out, const Amendment& amendment) {
  PutVarint(out, amendment.id);
  PutSubtree(out, amendment.root);
  PutBytes(out, amendment.records);
}

Amendment ReadAmendment(Reader& reader, std::uint64_t node_count) {
  const Amendment amendment{reader.ReadVarint(), ReadSubtree(reader), reader.ReadBytes()};
  if (amendment.id >= node_count) reader.Fail();
  return amendment;
}

}  // namespace tallyfold::paged
