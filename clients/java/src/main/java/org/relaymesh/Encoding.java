package org.relaymesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** How ids, properties and hashes are written in paths and headers. */
final class Encoding {
  static final HexFormat HEX = HexFormat.of();

  private Encoding() {}

  /** Java's own coders are for forms, where a plus is a space. */
  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  static String unescape(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  static String writeProperties(Map<String, String> properties) {
    return properties.entrySet().stream()
        .map(property -> property.getKey() + "=" + escape(property.getValue()))
        .collect(Collectors.joining(","));
  }

  static Map<String, String> readProperties(String header) {
    Map<String, String> properties = new TreeMap<>();
    for (String property : header.split(",")) {
      int sign = property.indexOf('=');
      if (sign > 0) properties.put(property.substring(0, sign).strip(), unescape(property.substring(sign + 1)));
    }
    return Collections.unmodifiableMap(properties);
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java has SHA-256", e);
    }
  }

  static String sha256Of(byte[] bytes) {
    return HEX.formatHex(sha256().digest(bytes));
  }
}
