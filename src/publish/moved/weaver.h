// Writes slices of a version's files into one temporary file.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <utility>

#include "base/mutex.h"
#include "publish/export.h"
#include "publish/merge/file_spool.h"
#include "publish/moved/listed_rows.h"
#include "publish/rows/row_editor.h"

namespace lacuna::publish {

// By the names that the version gives their columns, and without nulls.
using FolderValues = std::map<std::string, std::string>;
FolderValues FolderValuesOf(const format::Root& root, const format::FileEntry& file);

struct Woven {
  EditedFile file;
  format::FileEntry like;  // Its `written_at` and folder values say what the columns mean.
};

// Thread-safe. What it is given must outlive it.
class Weaver {
 public:
  Weaver(Table& table, const format::Root& root, const ListedRows& listed, Rewriter rewrite,
         const Workspace& workspace)
      : table_(table),
        root_(root),
        listed_(listed),
        rewrite_(std::move(rewrite)),
        workspace_(workspace) {}

  // The result has the metadata of the file `model`. It has its schema too, unless the others'
  // differ. The engine must read just those rows from it, or this fails with kCorrupt
  // (rewrite_mismatch).
  Result<Woven> Weave(size_t model, std::span<const Slice> slices);

 private:
  enum class Form : uint8_t { kAsStored, kTablesColumns, kWithFolderValues };

  Result<Form> FormFor(std::span<const size_t> files) const;
  Result<format::SealedFile> CopyOf(size_t file, Form form, FileSpool& spool) const;
  // A file that lends rows may be needed many times.
  Result<format::SealedFile> KeptCopyOf(size_t file, Form form);

  Table& table_;
  const format::Root& root_;
  const ListedRows& listed_;
  const Rewriter rewrite_;
  const Workspace& workspace_;
  Mutex mutex_;
  std::unique_ptr<FileSpool> spool_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::pair<size_t, Form>, format::SealedFile> kept_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::publish
