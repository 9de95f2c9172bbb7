// Test assertions on Status and Result that print the error.
#pragma once

#include <gtest/gtest.h>

#include "base/result.h"

namespace lacuna {

template <typename Outcome>
::testing::AssertionResult IsOk(const Outcome& outcome) {
  if (outcome.ok()) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure() << outcome.error().reason << ": " << outcome.error().message;
}

}  // namespace lacuna

#define ASSERT_OK(...) ASSERT_TRUE(::lacuna::IsOk(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::lacuna::IsOk(__VA_ARGS__))
