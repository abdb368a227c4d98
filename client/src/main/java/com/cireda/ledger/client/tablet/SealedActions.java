package com.cireda.ledger.client.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.DeviceKeys;
import com.cireda.ledger.client.api.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts actions so that only the cluster can read them. A sealed action is an {@link Action} of
 * its own kind, so that an {@link Outbox} can renumber it. Its {@code note} is the ciphertext, and
 * its {@code overrideReason} is its clinician's id.
 */
final class SealedActions {
  private static final String KIND = "sealed";
  private static final String MISSING_KIND = "missingCopy";

  private SealedActions() {}

  /** Returns the marker of an action that cannot be sealed, so that a relay can report it. */
  static Action createMissingCopy(long sequence) {
    return new Action(sequence, "", "", "", 0, MISSING_KIND, Instant.EPOCH, null, null, null);
  }

  static boolean isMissingCopy(OutboxEntry entry) {
    return entry.action().kind().equals(MISSING_KIND);
  }

  static boolean isSealed(Action action) {
    return action.kind().equals(KIND);
  }

  /** Returns empty if {@code state} lacks the current key of the entry's clinician. */
  static Optional<Action> sealEntry(OutboxEntry entry, TabletState state) {
    if (isSealed(entry.action())) {
      return Optional.of(entry.action());
    }
    String authorId =
        entry.earlierClinicianId() != null
            ? entry.earlierClinicianId()
            : state.notices().clinicianId();
    return state.deviceKeys().stream()
        .filter(keys ->
            keys.clinicianId().equals(authorId)
                && !keys.authorKey().isEmpty()
                && keys.sealingKey().equals(state.deviceKeys().getLast().sealingKey()))
        .findAny()
        .map(keys -> sealAction(entry.action(), keys));
  }

  private static Action sealAction(Action action, DeviceKeys keys) {
    ObjectNode fields = Json.decode(Json.encode(action), ObjectNode.class);
    fields.remove(List.of("sequence", "wasConflict"));
    // Release 0.4.0 queued unpaired surrogates, which a compact sync replaces.
    fields.put("note", replaceSurrogates(action.note()));
    fields.put("overrideReason", replaceSurrogates(action.overrideReason()));
    fields.removeNulls();
    var suite =
        new HPKE(
            HPKE.mode_psk,
            HPKE.kem_X25519_SHA256,
            HPKE.kdf_HKDF_SHA256,
            HPKE.aead_CHACHA20_POLY1305);
    var sender =
        suite.SetupPSKS(
            suite.deserializePublicKey(Base64.getDecoder().decode(keys.sealingKey())),
            ("action:" + keys.deviceId()).getBytes(UTF_8),
            Base64.getDecoder().decode(keys.authorKey()),
            "author".getBytes(UTF_8));
    try {
      byte[] sealed =
          Arrays.concatenate(
              sender.getEncapsulation(), sender.seal(new byte[0], Json.encode(fields)));
      return new Action(
          action.sequence(),
          KIND,
          "",
          "",
          0,
          KIND,
          Instant.EPOCH,
          keys.clinicianId(),
          Base64.getEncoder().encodeToString(sealed),
          null,
          action.wasConflict());
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Replaces the unpaired surrogates of {@code text} as UTF-8 encoding does. */
  static @Nullable String replaceSurrogates(@Nullable String text) {
    return text == null ? null : new String(text.getBytes(UTF_8), UTF_8);
  }
}
