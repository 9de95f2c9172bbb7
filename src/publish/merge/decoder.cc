#include "publish/merge/decoder.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/scope/defer.hpp>
#include <boost/scope/unique_fd.hpp>
#include <cerrno>
#include <filesystem>
#include <utility>

#include "base/bytes.h"
#include "format/codec.h"
#include "publish/merge/join_files.h"

namespace lacuna::publish {
namespace {

// Two footers, and some notes.
constexpr uint64_t kMessageBytesMax = 3 * format::kFooterBytesMax;

Error Malformed() {
  return Fail(Code::kCorrupt, Reason::kBadMessage, "a message to or from a decoder is malformed");
}

// The exchange has files' bytes up to `start`, then a message, and then `start`.
Status WriteMessage(File& exchange, uint64_t start, ByteWriter message) {
  message.U64(start);
  LACUNA_TRY(exchange.Write(start, message.view()));
  return exchange.Resize(start + message.size());
}

Result<std::string> ReadMessage(const File& exchange) {
  LACUNA_ASSIGN(const FileInfo info, exchange.Stat());
  if (info.size < sizeof(uint64_t)) return Malformed();
  const uint64_t end = info.size - sizeof(uint64_t);
  LACUNA_ASSIGN(const std::string tail, exchange.ReadString(end, sizeof(uint64_t)));
  const uint64_t start = ByteReader(tail).U64();
  if (start > end || end - start > kMessageBytesMax) return Malformed();
  return exchange.ReadString(start, end - start);
}

Status WriteOrder(File& exchange, const format::Root& root,
                  std::span<const format::FileEntry> files, size_t threads_max) {
  ByteWriter order;
  order.Varint(threads_max);
  order.String(root.Encode());
  order.Varint(files.size());
  for (const format::FileEntry& file : files) format::WriteFileEntry(file, order);
  LACUNA_ASSIGN(const FileInfo inputs, exchange.Stat());
  return WriteMessage(exchange, inputs.size, std::move(order));
}

Result<EditedFile> CarryOutOrder(const File& exchange, const Rewriter& rewrite,
                                 Workspace& workspace) {
  LACUNA_ASSIGN(const std::string message, ReadMessage(exchange));
  ByteReader order(message);
  workspace.jobs = order.Varint();
  LACUNA_ASSIGN(const format::Root root, format::Root::Parse(order.String()));
  std::vector<format::FileEntry> files(order.Count());
  for (format::FileEntry& file : files) file = format::ReadFileEntry(order);
  if (!order.done()) return Malformed();
  std::vector<format::FooterPtr> footers;
  for (uint64_t end = 0; const format::FileEntry& file : files) {
    end += file.size;
    LACUNA_ASSIGN(std::string tail, exchange.ReadString(end - file.footer_size, file.footer_size));
    LACUNA_ASSIGN(footers.emplace_back(), format::Footer::Parse(std::move(tail)));
  }
  return JoinCopies(root, files, CopiesIn(exchange, footers), rewrite, workspace);
}

// Its footer goes into the message, and the rest to the exchange at `end`, which moves on.
Status PutFile(const format::SealedFile& file, File& exchange, uint64_t& end, ByteWriter& message) {
  message.String(file.footer->bytes());
  return file.bytes.Stream(file.footer->footer_offset(), [&](std::string_view piece) {
    return exchange.Write(std::exchange(end, end + piece.size()), piece);
  });
}

Result<format::SealedFile> TakeFile(const File& exchange, uint64_t& end, ByteReader& message) {
  LACUNA_ASSIGN(const format::FooterPtr footer,
                format::Footer::Parse(std::string(message.String())));
  const auto read = [&exchange, start = end](uint64_t offset, std::span<char> to) {
    return exchange.Read(start + offset, to);
  };
  end += footer->footer_offset();
  return format::SealedFile{{footer->footer_offset(), read}, footer};
}

// The decoder may have been taken over, so this is read as any publisher's upload is.
Result<DecodedMerge> ReadOutcome(std::unique_ptr<File> exchange, const Workspace& workspace) {
  LACUNA_ASSIGN(const std::string message, ReadMessage(*exchange));
  ByteReader outcome(message);
  for (size_t notes = outcome.Count(); notes > 0; --notes)
    workspace.note(std::string(outcome.String()));
  if (outcome.U8() == 0) {
    Error error{static_cast<Code>(outcome.U8()), Reason::Named(outcome.String()),
                std::string(outcome.String())};
    return outcome.done() ? std::move(error) : Malformed();
  }
  DecodedMerge merge{std::move(exchange)};
  uint64_t end = 0;
  LACUNA_ASSIGN(merge.joined, TakeFile(*merge.exchange, end, outcome));
  if (auto described = format::FilterFile::Decode(outcome.String())) {
    LACUNA_ASSIGN(format::SealedFile filters, TakeFile(*merge.exchange, end, outcome));
    if (described->id != filters.footer->id()) return Malformed();
    merge.filters = {std::move(filters), *std::move(described)};
  }
  if (!outcome.done()) return Malformed();
  return merge;
}

}  // namespace

Result<DecodedMerge> JoinInDecoder(Table& table, const format::Root& root,
                                   std::span<const format::FileEntry> files,
                                   std::span<const format::FooterPtr> footers,
                                   const DecoderRunner& run, const Workspace& workspace) {
  const Path path =
      std::filesystem::absolute(workspace.temp_dir) / ("lacuna-" + HexEncode(RandomBytes(16)));
  LACUNA_ASSIGN(auto exchange, PosixFileSystem().Open(path, OpenMode::kReplace));
  const boost::scope::unique_fd shared(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  const Status opened = shared ? Status() : SystemError(errno, "open", path);
  LACUNA_TRY(PosixFileSystem().Remove(path));
  LACUNA_TRY(opened);
  LACUNA_TRY(FetchCopies(table, footers, *exchange));
  LACUNA_TRY(WriteOrder(*exchange, root, files, workspace.jobs));

  LACUNA_TRY(PosixFileSystem().MakeDirectory(path));
  const boost::scope::defer_guard remove_scratch([&path] {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  });
  LACUNA_TRY(run(shared.get(), path));
  return ReadOutcome(std::move(exchange), workspace);
}

Status DecodeMerge(File& exchange, const Rewriter& rewrite, Workspace workspace) {
  Mutex mutex;
  std::vector<std::string> notes;
  workspace.note = [&](const std::string& note) {
    const MutexLock lock(mutex);
    notes.push_back(note);
  };
  const Result<EditedFile> joined = CarryOutOrder(exchange, rewrite, workspace);
  const auto filters =
      joined ? MakeFilters(joined->sealed, workspace.jobs, workspace) : std::nullopt;

  ByteWriter outcome;
  outcome.Varint(notes.size());
  for (const std::string& note : notes) outcome.String(note);
  outcome.U8(joined ? 1 : 0);
  uint64_t end = 0;
  if (!joined) {
    outcome.U8(static_cast<uint8_t>(joined.error().code));
    outcome.String(joined.error().reason.name());
    outcome.String(joined.error().message);
    return WriteMessage(exchange, end, std::move(outcome));
  }
  LACUNA_TRY(PutFile(joined->sealed, exchange, end, outcome));
  outcome.String(filters ? filters->described.Encode() : "");
  if (filters) LACUNA_TRY(PutFile(filters->file, exchange, end, outcome));
  return WriteMessage(exchange, end, std::move(outcome));
}

}  // namespace lacuna::publish
