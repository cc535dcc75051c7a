package org.relaymesh.jms;

import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Hashtable;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import javax.naming.NamingException;
import org.relaymesh.Gateway;

/** A bridge's settings file. docs/banks/java.md describes each key. */
record Settings(boolean isOutbound, Gateway gateway, String peer, String channel, String queue, String failedQueue,
                String positionQueue, String name, Duration leaseTerm, int maxBytes, boolean stoppable,
                Broker broker) {
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[[0:]*:0*1]");

  static Settings read(Path path) throws IOException, NamingException {
    Keys keys = new Keys(path);
    boolean isOutbound = keys.choice("direction", null, "out", "in").equals("out");
    Path tokenFile = keys.path("token_file", "/etc/relaymesh/gateway.token");
    List<String> urls = List.of(keys.text("gateway", "http://127.0.0.1:7480").split("\\s*,\\s*"));
    Gateway gateway = new Gateway(urls, () -> secret(tokenFile));
    for (String url : urls) {
      if (url.startsWith("https:") || LOOPBACK.matcher(URI.create(url).getHost()).matches()) continue;
      throw keys.wrong("gateway",
          "has " + url + ", which is not on loopback, so the token would cross the network in clear: write https://");
    }
    String peer = keys.text("peer", null);
    String channel = keys.text("channel", "");
    Broker broker = new Broker(keys.jndi(), keys.text("connection_factory", "ConnectionFactory"), keys.text("user", ""),
        secret(keys.path("password_file", "")), keys.flag("queues_are_exclusive"));
    String queue = broker.queueName("queue", keys.text("queue", null));
    // Another broker's name may end in options too.
    String failed = broker.queueName("failed_queue",
        keys.text("failed_queue", queue.replaceFirst("(?=\\?)|$", ".failed")));
    String position = broker.queueName("position_queue",
        keys.text("position_queue", "relaymesh.position." + peer + (channel.isEmpty() ? "" : "@" + channel)));
    if (queue.equals(isOutbound ? failed : position)) {
      throw keys.wrong(isOutbound ? "failed_queue" : "position_queue", "must differ from `queue`");
    }
    String name = keys.text("name", "");
    Settings settings = new Settings(isOutbound, gateway, peer, channel, queue, failed, position,
        name.isEmpty() ? hostName() + ":" + placeOf(path, isOutbound, keys) : name,
        Duration.ofSeconds(keys.number("lease_seconds", 10, 3600)), keys.number("max_bytes", 64 << 20, 1 << 30),
        keys.flag("stoppable"), broker);
    keys.refuseTheRest();
    return settings;
  }

  /** A pipe has no real path. Its name, such as /dev/fd/63, is too common for a lease. */
  private static Path placeOf(Path file, boolean isOutbound, Keys keys) throws IOException {
    try {
      return file.toRealPath();
    } catch (NoSuchFileException e) {
      if (isOutbound) return file.toAbsolutePath();
      throw keys.wrong("name", "is required, since the settings come through a pipe");
    }
  }

  /** Java gives the name only together with its address, which it may not have. */
  private static String hostName() throws IOException {
    Path kernels = Path.of("/proc/sys/kernel/hostname");
    if (Files.isReadable(kernels)) return Files.readAllLines(kernels).get(0);
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return "localhost";
    }
  }

  private static String secret(Path file) throws IOException {
    return file == null ? "" : Files.readString(file).strip();
  }

  /** Each key is taken once, so those that are left are unknown. */
  private static final class Keys {
    private final Path file;
    private final Properties left = new Properties();

    Keys(Path file) throws IOException {
      this.file = file;
      try (Reader in = Files.newBufferedReader(file)) {
        left.load(in);
      }
    }

    /** It is required if {@code fallback} is null. */
    String text(String key, String fallback) {
      String value = left.remove(key) instanceof String given ? given.strip() : fallback;
      if (fallback == null && (value == null || value.isEmpty())) throw wrong(key, "is required");
      return value;
    }

    String choice(String key, String fallback, String... choices) {
      String value = text(key, fallback);
      if (!List.of(choices).contains(value)) throw wrong(key, "must be " + String.join(" or ", choices));
      return value;
    }

    boolean flag(String key) {
      return choice(key, "false", "true", "false").equals("true");
    }

    int number(String key, int fallback, int most) {
      String text = text(key, Integer.toString(fallback));
      if (!text.matches("[1-9]\\d{0,9}") || Long.parseLong(text) > most) throw wrong(key, "must be 1 to " + most);
      return Integer.parseInt(text);
    }

    /** Null if it is empty. */
    Path path(String key, String fallback) {
      String text = text(key, fallback);
      return text.isEmpty() ? null : file.toAbsolutePath().resolveSibling(text);
    }

    Hashtable<String, String> jndi() {
      Hashtable<String, String> environment = new Hashtable<>();
      environment.put("java.naming.factory.initial", "org.apache.activemq.jndi.ActiveMQInitialContextFactory");
      environment.put("java.naming.provider.url", text("broker", null));
      for (String key : left.stringPropertyNames()) {
        if (key.startsWith("java.naming.")) environment.put(key, text(key, ""));
      }
      return environment;
    }

    void refuseTheRest() {
      for (String key : left.stringPropertyNames()) throw wrong(key, "is not a setting");
    }

    IllegalArgumentException wrong(String key, String fault) {
      return new IllegalArgumentException(file + ": `" + key + "` " + fault);
    }
  }
}
