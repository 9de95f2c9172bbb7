// The commands that findings give. They are meant to be pasted into a shell.
#pragma once

#include <string>
#include <string_view>

#include "publish/head/table.h"

namespace lacuna::publish {

std::string Quoted(std::string_view word);
// `lacuna publish` on the table.
std::string Command(const Table& table, std::string_view arguments);

}  // namespace lacuna::publish
