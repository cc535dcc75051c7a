#pragma once

#include <boost/json/value.hpp>
#include <variant>

#include "custody/types.h"

// What a gateway says of all its peers. In a group each member reports on the peers that it owns, and the one that has
// the client adds the reports up. They travel in the API's own form, which is the one that a member of 0.3.3 knows.
// A peer that is moving may be in two reports, so each list has a key, and `add` takes only the keys that it lacks.

namespace relaymesh::gateway {

/// `GET /v1/inbox`.
struct InboxReport {
  /// Only its key is read. The view passes through whole, with any fields that this release does not know.
  struct Batch {
    std::string from;
    std::string channel;
    uint64_t seq = 0;
    boost::json::value view;

    [[nodiscard]] auto key() const { return std::tuple(from, channel, seq); }
  };
  static Batch batch(const std::string& from, const custody::BatchInfo& info, const std::string& channel = {});

  std::vector<Batch> batches;
  /// The senders that it is sure about, each with its channel as a label.
  std::vector<std::string> peers;
  std::vector<std::string> unconfirmed;

  static InboxReport read(const boost::json::value& view);
  [[nodiscard]] boost::json::object view() const;
  void add(InboxReport other);
};

/// `GET /v1/peers`.
struct PeersReport {
  struct Peer {
    std::string name;
    bool outbound = false;
    bool inbound = false;
    std::vector<std::string> keys;
    bool another_firm = false;
    std::vector<std::string> outbound_channels;
    std::vector<std::string> inbound_channels;

    [[nodiscard]] std::string key() const { return name; }
  };

  std::string gateway;
  std::vector<Peer> peers;
  /// Unless a later map may have more sessions.
  bool complete = false;
  /// Zero if a member of an earlier release, which does not say, has a part in it.
  uint64_t map_version = 0;

  static PeersReport read(const boost::json::value& view);
  [[nodiscard]] boost::json::object view() const;
  void add(PeersReport other);
};

/// `GET /v1/sessions`.
struct SessionsReport {
  /// One member says all that there is to say of it, so nothing but its key is read.
  struct Row {
    std::vector<std::string> names;
    boost::json::value view;

    [[nodiscard]] std::vector<std::string> key() const { return names; }
  };
  /// Each takes the row's key from its view.
  static Row session(boost::json::value view);
  static Row inbound_session(boost::json::value view);
  static Row failing_link(boost::json::value view);
  static Row suspect(boost::json::value view);

  std::string gateway;
  uint64_t map_version = 0;
  std::optional<std::string> disk_failure;
  bool durable = true;
  std::vector<std::string> problems;
  boost::json::value hot_folders;  ///< Null if none have reported.
  std::vector<Row> sessions;
  std::vector<Row> inbound;
  std::vector<Row> failing_links;
  std::vector<Row> suspects;

  static SessionsReport read(const boost::json::value& view);
  [[nodiscard]] boost::json::object view() const;
  /// Leaves the sessions in the order of their keys.
  void add(SessionsReport other);
};

/// `GET /v1/archive`. Any member's will do.
struct ArchiveReport {
  std::string bank;
  std::string map;

  static ArchiveReport read(const boost::json::value& view);
  [[nodiscard]] boost::json::object view() const { return {{"bank", bank}, {"map", map}}; }
  void add(const ArchiveReport& /*other*/) {}
};

using Report = std::variant<InboxReport, PeersReport, SessionsReport, ArchiveReport>;

/// A member's answer to `GET /v1/COLLECTION`. Nothing if it is not that collection's report.
std::optional<Report> read_report(std::string_view collection, std::string_view text);

}  // namespace relaymesh::gateway
