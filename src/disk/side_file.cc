#include "disk/side_file.h"

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {

Result<bool> SideFile::Read(const std::function<void(Reader&, std::uint8_t)>& read) const {
  const Result<std::string> contents = ReadCheckedFile(disk_, path_);
  if (contents.status().code() == Code::kNotFound) return false;
  TF_TRY(contents.status());
  Reader reader(*contents);
  const std::uint8_t format = reader.ReadByte();
  if (format > format_) {
    return Error(Code::kNewerFormat, "{} has format {}, and this release reads up to {}", path_,
                 format, format_);
  }
  if (format == 0) reader.Fail();
  read(reader, format);
  TF_TRY(reader.Finish(path_));
  return true;
}

Status SideFile::Write(std::string_view fields) const {
  std::string contents;
  PutByte(contents, format_);
  return WriteCheckedFile(disk_, path_, contents.append(fields));
}

Status SideFile::Remove() const { return RemoveFile(disk_, path_); }

}  // namespace tallyfold
