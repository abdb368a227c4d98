package com.cireda.ledger.service.access;

import com.cireda.ledger.service.transaction.Principal;
import java.util.concurrent.TimeUnit;

/**
 * The right to receive the token of {@code principal} once.
 *
 * @param issuedAt the system time of the entry that issued the code, which identifies it
 */
public record SignInCode(Principal principal, long issuedAt) {
  private static final long LIFETIME_MICROS = TimeUnit.MINUTES.toMicros(15);

  public long getExpiryTime() {
    return issuedAt + LIFETIME_MICROS;
  }

  /** Returns the id that all attempts of the redemption with {@code attemptKey} share. */
  public String formatRequestId(String attemptKey) {
    return formatId() + ':' + attemptKey;
  }

  String formatId() {
    return "signIn:" + issuedAt;
  }
}
