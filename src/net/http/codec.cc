#include "net/http/codec.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <cstring>
#include <format>

namespace lacuna::net {

namespace http = boost::beast::http;
using boost::beast::error_code;

// What Beast's parsers of requests and of responses have in common.
class MessageReader::Parser {
 public:
  virtual ~Parser() = default;

  virtual size_t Put(std::string_view bytes, error_code& error) = 0;
  virtual bool HeadDone() const = 0;
  virtual bool Done() const = 0;
  virtual bool KeepAlive() const = 0;
  virtual bool EndsWithConnection() const = 0;
  virtual uint64_t BodyBytesLeft() const = 0;

  RequestHead request;
  ResponseHead response;
  std::string_view body;
};

namespace {

constexpr size_t kHeadBufferBytes = 16 << 10;
// Above kHeadBytesMax, so that the parser refuses a head before it fills the buffer.
constexpr size_t kBodyBufferBytes = 120 << 10;
constexpr size_t kRequestSliceBytes = 1 << 20;

template <bool kIsRequest>
class BeastParser final : public MessageReader::Parser, private http::basic_parser<kIsRequest> {
 public:
  explicit BeastParser(bool skip_body) {
    this->header_limit(kHeadBytesMax);
    this->body_limit(boost::none);
    this->skip(skip_body);
  }

  size_t Put(std::string_view bytes, error_code& error) override {
    const bool in_head = !HeadDone();
    const size_t used = this->put(boost::asio::const_buffer(bytes.data(), bytes.size()), error);
    // Beast counts its limit afresh in each call.
    if (in_head) head_bytes_ += used;
    if (head_bytes_ > kHeadBytesMax) error = http::error::header_limit;
    return used;
  }
  bool HeadDone() const override { return this->is_header_done(); }
  bool Done() const override { return this->is_done(); }
  bool KeepAlive() const override { return this->keep_alive(); }
  bool EndsWithConnection() const override { return this->need_eof(); }
  uint64_t BodyBytesLeft() const override {
    return HeadDone() ? this->content_length_remaining().value_or(0) : 0;
  }

 private:
  using Text = boost::beast::string_view;

  void on_request_impl(http::verb /*verb*/, Text method, Text target, int /*version*/,
                       error_code& /*error*/) override {
    request.method = method;
    request.target = target;
  }
  void on_response_impl(int status, Text /*reason*/, int /*version*/,
                        error_code& /*error*/) override {
    response.status = status;
  }
  void on_field_impl(http::field /*field*/, Text name, Text value, error_code& /*error*/) override {
    (kIsRequest ? request.headers : response.headers).Add(name, value);
  }
  void on_trailer_field_impl(http::field /*field*/, Text /*name*/, Text /*value*/,
                             error_code& /*error*/) override {}
  void on_header_impl(error_code& /*error*/) override {
    if (this->chunked()) return;
    request.content_length = response.content_length = this->content_length().value_or(0);
  }
  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/,
                         error_code& /*error*/) override {}
  size_t on_body_impl(Text piece, error_code& /*error*/) override {
    body = piece;
    return piece.size();
  }
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/,
                            error_code& /*error*/) override {}
  size_t on_chunk_body_impl(uint64_t /*remain*/, Text piece, error_code& error) override {
    return on_body_impl(piece, error);
  }
  void on_finish_impl(error_code& /*error*/) override {}

  size_t head_bytes_ = 0;
};

Error BadMessage(std::string_view cause) {
  return Fail(Code::kCorrupt, Reason::kBadHttp, "the message is not valid HTTP/1.1: {}", cause);
}

void AppendText(std::string_view text, std::string& out) {
  for (const char c : text) out += (static_cast<unsigned char>(c) < ' ' || c == '\x7f') ? ' ' : c;
}

void AppendField(std::string_view name, std::string_view value, std::string& out) {
  AppendText(name, out);
  out += ": ";
  AppendText(value, out);
  out += "\r\n";
}

void AppendFraming(std::optional<uint64_t> length, std::string& out) {
  if (length) {
    AppendField("Content-Length", std::to_string(*length), out);
  } else {
    AppendField("Transfer-Encoding", "chunked", out);
  }
}

std::optional<uint64_t> BodyLength(const Request& request) {
  return request.source ? request.source_length : request.body.size();
}

}  // namespace

MessageReader::MessageReader(Kind kind) : kind_(kind) {}
MessageReader::~MessageReader() = default;

const RequestHead& MessageReader::request() const { return parser_->request; }
const ResponseHead& MessageReader::response() const { return parser_->response; }
bool MessageReader::keep_alive() const { return parser_->KeepAlive(); }
uint64_t MessageReader::bytes_to_come() const { return ended_ ? 0 : parser_->BodyBytesLeft(); }
std::string_view MessageReader::body() const { return parser_->body; }

Result<MessageReader::Event> MessageReader::Next() {
  if (std::exchange(ended_, false)) {
    if (kind_ == Kind::kRequests) {
      parser_ = std::make_unique<BeastParser<true>>(false);
    } else {
      parser_ = std::make_unique<BeastParser<false>>(kind_ == Kind::kResponsesToHead);
    }
    head_reported_ = false;
  }
  parser_->body = {};
  while (!parser_->Done()) {
    if (!has_unparsed_bytes()) return Event::kNeedBytes;
    error_code error;
    begin_ += parser_->Put({buffer_.get() + begin_, end_ - begin_}, error);
    if (error == http::error::need_more) {
      if (end_ - begin_ > kHeadBytesMax) return BadMessage("a line is too long");
      return Event::kNeedBytes;
    }
    if (error) return BadMessage(error.message());
    if (parser_->HeadDone() && !std::exchange(head_reported_, true)) {
      if (parser_->EndsWithConnection()) return BadMessage("it does not mark its own end");
      return Event::kHead;
    }
    if (!parser_->body.empty()) return Event::kBody;
  }
  ended_ = true;
  return Event::kEnd;
}

std::span<char> MessageReader::Space() {
  const size_t unparsed = end_ - begin_;
  if (capacity_ < kBodyBufferBytes && end_ == capacity_) {
    // Most messages are small, so the buffer grows only once a read has filled it.
    capacity_ = capacity_ == 0 ? kHeadBufferBytes : kBodyBufferBytes;
    auto larger = std::make_unique_for_overwrite<char[]>(capacity_);  // NOLINT(*-avoid-c-arrays)
    std::copy_n(buffer_.get() + begin_, unparsed, larger.get());
    buffer_ = std::move(larger);
  } else {
    std::memmove(buffer_.get(), buffer_.get() + begin_, unparsed);
  }
  begin_ = 0;
  end_ = unparsed;
  return {buffer_.get() + end_, capacity_ - end_};
}

void MessageReader::Skip(std::string_view bytes) {
  LACUNA_CHECK(!has_unparsed_bytes() && bytes.size() <= bytes_to_come());
  error_code error;
  LACUNA_CHECK(parser_->Put(bytes, error) == bytes.size());
}

void MessageReader::Release() {
  LACUNA_CHECK(!has_unparsed_bytes());
  buffer_.reset();
  capacity_ = begin_ = end_ = 0;
}

Result<bool> Deliver(MessageReader& reader, const ResponseSink& sink) {
  while (true) {
    LACUNA_ASSIGN(const MessageReader::Event event, reader.Next());
    switch (event) {
      case MessageReader::Event::kNeedBytes:
        return false;
      case MessageReader::Event::kEnd:
        return true;
      case MessageReader::Event::kHead:
        LACUNA_TRY(sink.on_head ? sink.on_head(reader.response()) : Status());
        break;
      case MessageReader::Event::kBody:
        LACUNA_TRY(sink.on_body ? sink.on_body(reader.body()) : Status());
        break;
    }
  }
}

Status BodyFramer::Frame(std::string_view piece, std::vector<std::string_view>& out) {
  if (piece.empty()) return {};  // An empty chunk would end the body.
  if (!remaining_) {
    chunk_head_ = std::format("{:x}\r\n", piece.size());
    out.insert(out.end(), {chunk_head_, piece, "\r\n"});
    return {};
  }
  if (piece.size() > *remaining_) {
    return Fail(Code::kInvalid, Reason::kBadLength, "the body is longer than its declared length");
  }
  *remaining_ -= piece.size();
  out.push_back(piece);
  return {};
}

Status BodyFramer::End(std::vector<std::string_view>& out) const {
  if (!remaining_) {
    out.emplace_back("0\r\n\r\n");
  } else if (*remaining_ > 0) {
    return Fail(Code::kInvalid, Reason::kBadLength,
                "the body ended {} bytes before its declared length", *remaining_);
  }
  return {};
}

RequestWriter::RequestWriter(const Request& request, std::string_view host)
    : request_(request), rest_(request.body), framer_(BodyLength(request)) {
  AppendText(std::format("{} {} HTTP/1.1", request.method, request.target), head_);
  head_ += "\r\n";
  AppendField("Host", host, head_);
  for (const auto& [name, value] : request.headers.fields()) AppendField(name, value, head_);
  AppendFraming(BodyLength(request), head_);
  head_ += "\r\n";
}

Result<std::span<const std::string_view>> RequestWriter::Next() {
  pieces_.clear();
  if (!std::exchange(head_sent_, true)) pieces_.emplace_back(head_);
  std::string_view piece;
  if (request_.source) {
    LACUNA_ASSIGN(piece, request_.source());
    done_ = piece.empty();
  } else {
    piece = rest_.substr(0, kRequestSliceBytes);
    rest_.remove_prefix(piece.size());
    done_ = rest_.empty();
  }
  LACUNA_TRY(framer_.Frame(piece, pieces_));
  LACUNA_TRY(done_ ? framer_.End(pieces_) : Status());
  return std::span<const std::string_view>(pieces_);
}

bool StatusHasBody(int status) { return status >= 200 && status != 204 && status != 304; }

std::string FormatResponseHead(const ResponseHead& head, bool keep_alive) {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(head.status));
  std::string out = std::format("HTTP/1.1 {} {}\r\n", head.status, reason);
  for (const auto& [name, value] : head.headers.fields()) AppendField(name, value, out);
  if (StatusHasBody(head.status)) AppendFraming(head.content_length, out);
  if (!keep_alive) AppendField("Connection", "close", out);
  out += "\r\n";
  return out;
}

}  // namespace lacuna::net
