#include "publish/rows/row_editor.h"

#include <algorithm>

#include "base/executor.h"
#include "base/temporary.h"
#include "base/text.h"
#include "format/rows/row_group_size.h"
#include "mend/metadata.h"

namespace lacuna::publish {
namespace {

constexpr uint64_t kFileRowGroupsMax = 32767;
constexpr uint64_t kBytesPerThread = uint64_t{1} << 20;

}  // namespace

Result<EditedFile> RowEditor::Sort(const format::SealedFile& input, const SortOrder& order,
                                   std::vector<format::ExportColumn> columns, KeyValues key_values,
                                   const AddedColumn& added, const RowOrder& known) {
  const uint64_t rows = input.footer->rows();
  const uint64_t group_rows = order.row_group_rows != 0
                                  ? order.row_group_rows
                                  : format::DefaultRowGroupRows(rows, input.footer->leaf_count());
  if (rows / group_rows >= kFileRowGroupsMax) {
    return Fail(Code::kInvalid, Reason::kTooManyRowGroups,
                "its {} rows would make over {} row groups; raise --row-group-rows", rows,
                kFileRowGroupsMax);
  }
  const format::Clause clause{format::Clause::Kind::kOrder, order.keys, std::move(columns)};
  key_values[kOrderKey] = order.Text();
  return InTurn(input, {}, std::move(key_values), [&](const MoveOptions& options, File& out) {
    const auto in_order = [&](const auto& sink) {
      return workspace_.evaluator->Order(input, clause, options.threads_max, sink);
    };
    return WriteInOrder(input, known ? known : in_order, group_rows, added, options, out);
  });
}

Result<EditedFile> RowEditor::LeaveOut(const format::SealedFile& input,
                                       const format::RowMarks& marks, KeyValues key_values) {
  return InTurn(input, marks, std::move(key_values), [&](const MoveOptions& options, File& out) {
    return WriteWithout(input, marks, options, out);
  });
}

RowEditor::KeyValues RowEditor::GiveUpOrderOfCategories(const format::Footer& input) {
  mend::OrderedCategories found = mend::FindOrderedCategories(input);
  const MutexLock lock(mutex_);
  for (const std::string& column : found.columns) {
    if (!unordered_.insert(column).second) continue;
    workspace_.note(
        std::format("the categories of '{}' lose their order in files that are written again",
                    Printable(column)));
  }
  return std::move(found.without_order);
}

Result<EditedFile> RowEditor::InTurn(const format::SealedFile& input,
                                     const format::RowMarks& left_out, KeyValues key_values,
                                     const Writer& write) {
  key_values.merge(GiveUpOrderOfCategories(*input.footer));
  // The engine's sort takes about as much as eight more columns.
  const uint64_t wanted =
      input.bytes.size + (input.footer->rows() * (input.footer->leaf_count() + 8) * 16);
  const uint64_t memory = std::min(wanted, workspace_.sort_memory);
  {
    MutexLock lock(mutex_);
    turn_ended_.wait(lock.native(), [&]() LACUNA_REQUIRES(mutex_) {
      return memory_in_use_ + memory <= workspace_.sort_memory;
    });
    memory_in_use_ += memory;
  }
  const size_t threads = std::clamp<size_t>(memory / kBytesPerThread, 1, workspace_.jobs);
  Result<EditedFile> edited = WriteAndCheck(
      input, left_out,
      {std::move(key_values), threads, workspace_.sort_memory, workspace_.temp_dir}, write);
  const MutexLock lock(mutex_);
  memory_in_use_ -= memory;
  turn_ended_.notify_all();
  return edited;
}

Result<EditedFile> RowEditor::WriteAndCheck(const format::SealedFile& input,
                                            const format::RowMarks& left_out,
                                            const MoveOptions& options, const Writer& write) const {
  const auto fingerprint = [&](const format::ByteSource& file, const format::RowMarks& marks) {
    return BackgroundValue<Result<uint64_t>>([&] {
      return workspace_.evaluator->Fingerprint(file, input.footer->columns(), marks,
                                               options.threads_max);
    });
  };
  const format::RowMarks none;
  auto before = fingerprint(input.bytes, left_out);
  EditedFile edited;
  LACUNA_ASSIGN(edited.file, OpenTemporary(workspace_.temp_dir));
  LACUNA_TRY(write(options, *edited.file));
  LACUNA_ASSIGN(edited.sealed.bytes, format::ByteSource::Of(*edited.file));
  auto after = fingerprint(edited.sealed.bytes, none);
  LACUNA_ASSIGN(edited.facts, workspace_.inspect(edited.sealed.bytes, options.threads_max,
                                                 input.footer->columns()));
  LACUNA_ASSIGN(edited.sealed.footer,
                format::Seal(edited.sealed.bytes, edited.facts, options.threads_max));
  LACUNA_ASSIGN(const uint64_t found, after.Take());
  LACUNA_ASSIGN(const uint64_t expected, before.Take());
  const auto& own = input.footer->columns();
  const auto same_column = [](const format::FileColumn& a, const format::FileColumn& b) {
    return a.name == b.name && a.type == b.type;
  };
  if (found != expected ||
      !std::ranges::equal(own, std::span(edited.sealed.footer->columns()).first(own.size()),
                          same_column)) {
    return Fail(Code::kCorrupt, Reason::kRewriteMismatch,
                "the file that was made of it does not read as the same rows, so it was not used");
  }
  return edited;
}

}  // namespace lacuna::publish
