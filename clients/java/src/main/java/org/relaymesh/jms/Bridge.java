package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Set;
import javax.jms.JMSException;
import javax.jms.JMSSecurityException;
import javax.naming.NamingException;
import org.relaymesh.GatewayException;

/**
 * Joins one JMS queue to one channel, in one direction. It keeps nothing outside the broker, so it may be killed at any
 * moment, and several copies may run. It exits with 1 when only the staff can go on.
 */
public final class Bridge {
  private static final System.Logger LOG = System.getLogger(Bridge.class.getName());
  private static final Set<String> PASSING = Set.of(GatewayException.UNAVAILABLE, "lease_lost", "unknown_batch");
  private static final String DECIDE = "For the rest, stop any spare, and run once with --again.";
  private static final String ASK_AFRESH =
      "--again covers only what this bridge last named without it, once. Stop any spare, and run without it first.";

  interface Direction {
    /** Waits for this bridge's turn. */
    Link connect() throws IOException, InterruptedException, JMSException;

    /** Until something fails. */
    void run(Link link) throws IOException, InterruptedException, JMSException;
  }

  private Bridge() {}

  public static void main(String[] words) throws InterruptedException {
    boolean again = words.length == 2 && words[1].equals("--again");
    if (words.length != (again ? 2 : 1) || words[0].startsWith("-")) {
      System.err.println("usage: org.relaymesh.jms.Bridge SETTINGS [--again]");
      System.exit(2);
    }
    try {
      run(Settings.read(Path.of(words[0])), again ? Again.READY : Again.NOT_GIVEN);
    } catch (GatewayException e) {
      System.err.println(e.getMessage());
      if (e.code().equals(GatewayException.NEEDS_DECISION)) System.err.println(again ? ASK_AFRESH : DECIDE);
    } catch (IOException | NamingException | JMSException | IllegalArgumentException e) {
      System.err.println(e);
    } catch (RuntimeException | Error e) {
      e.printStackTrace();
    }
    // A broker's threads would keep the process, and with it the queue.
    System.exit(1);
  }

  private static void run(Settings settings, Again again) throws IOException, InterruptedException, JMSException {
    Direction direction = settings.isOutbound() ? new Outbound(settings, again) : new Inbound(settings, again);
    while (true) {
      // Whether a failed commit took effect is not known, so everything is read afresh on a new connection.
      try (Link link = direction.connect()) {
        link.use(() -> direction.run(link));
      } catch (JMSSecurityException e) {
        throw e;
      } catch (JMSException | GatewayException e) {
        if (e instanceof GatewayException refusal && !PASSING.contains(refusal.code())) throw e;
        LOG.log(Level.WARNING, () -> "starting again after " + e.getMessage());
      }
      Thread.sleep(1000);
    }
  }
}
