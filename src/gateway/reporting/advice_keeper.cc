#include "gateway/reporting/advice_keeper.h"

#include "base/files.h"
#include "io/log.h"
#include "network/signed_map.h"

namespace relaymesh::node {

AdviceKeeper::AdviceKeeper(Runtime& runtime, const Membership& membership, Advise advise, Task gone_through)
    : membership_(membership),
      advise_(std::move(advise)),
      gone_through_(std::move(gone_through)),
      path_(membership.settings().data_dir / "advice"),
      planning_digest_(network::advice_digest(*membership.map())),
      writer_(runtime),
      timer_(runtime, [this] { advise_next(); }) {
  if (std::error_code error; !std::filesystem::exists(path_, error)) return;
  const Status offered = read_file(path_, kMaxMessageBytes).and_then([this](const Bytes& bytes) {
    kept_ = Buffer::copy_of(bytes);
    return offer(kept_);
  });
  if (!offered) io::log_warning("kept_advice_unusable", {{"reason", offered.error().message}});
}

Status AdviceKeeper::offer(Buffer bytes) {
  offered_tag_ = advice_tag(bytes.view());
  RM_ASSIGN(const bool started, start(bytes));
  early_ = started ? Buffer() : std::move(bytes);
  return {};
}

void AdviceKeeper::on_map_changed() {
  planning_digest_ = network::advice_digest(*membership_.map());
  const Buffer interrupted = std::exchange(is_going_through_, false) ? in_hand_ : Buffer();
  asking_.renew();
  timer_.cancel();
  if (start(early_).value_or(false)) {
    early_ = {};
  } else if (!start(interrupted).value_or(false)) {
    std::ignore = start(kept_);
  }
}

Result<bool> AdviceKeeper::start(const Buffer& bytes) {
  RM_ASSIGN(AdviceMessage message, decode_advice_message(bytes.view()));
  if (message.planning_digest != planning_digest_) return false;
  if (message.advice.size() > membership_.map()->network.nodes().size())
    return fail("the advice has too many sessions");
  in_hand_ = bytes;
  left_in_hand_.assign(std::make_move_iterator(message.advice.begin()), std::make_move_iterator(message.advice.end()));
  faultless_ = is_going_through_ = true;
  asking_.renew();
  timer_.set_after(0s);
  return true;
}

void AdviceKeeper::advise_next() {
  if (!left_in_hand_.empty()) {
    return advise_(left_in_hand_.front(), asking_.guard([this](const Status& advised) {
      if (!advised) {
        faultless_ = false;
        ++refusals_;
        io::log_warning("advice_refused", {{"reason", advised.error().message}});
      }
      left_in_hand_.pop_front();
      timer_.set_after(1ms);
    }));
  }
  is_going_through_ = false;
  if (faultless_ && !std::ranges::equal(in_hand_.view(), kept_.view())) {
    kept_ = in_hand_;
    writer_.write(path_, kept_);
  }
  gone_through_tag_ = advice_tag(in_hand_.view());
  gone_through_();
}

}  // namespace relaymesh::node
