package org.relaymesh;

/** One channel with one peer. */
record Channel(Gateway gateway, String peer, String name) {
  /** For {@code /v1/KIND/PEER} and then {@code rest}. */
  Request request(String method, String kind, String rest) {
    Request request = new Request(method, "/v1/" + kind + "/" + Encoding.escape(peer) + rest);
    return name.isEmpty() ? request : request.query("channel", name);
  }
}
