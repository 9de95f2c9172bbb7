// Reads from the real origins, as the scheduler (net/schedule/lanes.h) asks for them.
#pragma once

#include <memory>
#include <string>

#include "net/schedule/carrier.h"
#include "net/tier/batch.h"
#include "net/tier/directory.h"

namespace lacuna::net {

// Its pieces are the batch's items, of which there are at most kBatchItemsMax. It works on
// `executor`, whose tasks must end before `origins` and `directory` do.
std::shared_ptr<Carrier> MakeCarrier(Origins& origins, Directory& directory, Executor executor,
                                     std::string table, std::unique_ptr<const Batch> batch);

// Runs the scheduler with no neighbours, until `sink` has accepted every piece that `wants` lacks.
// It ends as soon as one can't be had.
Task<Status> ReadAlone(std::shared_ptr<Carrier> carrier, Wants& wants, ItemSink sink, Limit limit);

}  // namespace lacuna::net
