// The body of a host's file of pins. Whatever it takes in, it writes back as the same pins.
#include "fuzzer.h"
#include "mirror/store/pin_set.h"

void lacuna::Fuzz(std::string_view input) {
  const std::optional<mirror::PinSet> pins = mirror::DecodePins(input);
  if (!pins) return;
  const std::string bytes = mirror::EncodePins(*pins);
  const std::optional<mirror::PinSet> again = mirror::DecodePins(bytes);
  LACUNA_CHECK(again && mirror::EncodePins(*again) == bytes);
}
