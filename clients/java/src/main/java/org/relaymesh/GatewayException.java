package org.relaymesh;

import java.io.IOException;
import java.util.List;

/** What ends a call, once repeating it is of no more use. The codes of the gateway's refusals are in docs/banks/api.md. */
public final class GatewayException extends IOException {
  /** The call's patience ran out. It may have had its effect, and is safe to repeat. */
  public static final String UNAVAILABLE = "unavailable";
  /** The answer does not fit the request, or a receipt fails its check. */
  public static final String BAD_ANSWER = "bad_answer";
  /** Only the staff can say whether going on would double a batch. */
  public static final String NEEDS_DECISION = "needs_decision";
  /** The gateway would ignore a batch's properties or expiry, so it was not given the batch. */
  public static final String GATEWAY_TOO_OLD = "gateway_too_old";

  private static final long serialVersionUID = 1;

  private final String code;
  private final String[] idsInDoubt;

  public GatewayException(String code, String message) {
    this(code, message, List.of());
  }

  GatewayException(String code, String message, List<String> idsInDoubt) {
    super(code + ": " + message);
    this.code = code;
    this.idsInDoubt = idsInDoubt.toArray(String[]::new);
  }

  /** One of this class's, or the gateway's, such as {@code forked} or {@code lease_lost}. */
  public String code() {
    return code;
  }

  /** The batches that a send's {@link #NEEDS_DECISION} names: all those of its list that are in doubt. */
  public List<String> idsInDoubt() {
    return List.of(idsInDoubt);
  }

  static GatewayException badAnswer(String message) {
    return new GatewayException(BAD_ANSWER, message);
  }
}
