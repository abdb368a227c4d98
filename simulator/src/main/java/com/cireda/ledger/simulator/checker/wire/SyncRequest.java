package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.simulator.history.Body;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/devices/{id}/sync}. */
public record SyncRequest(
    List<Action> actions,
    List<HeldPackage> held,
    @Nullable String packages,
    List<HeldPackage> cited) {
  /** An item of a request's {@code held} or of a reply's {@code recalls}. */
  public record HeldPackage(String memberId, String packageId) {
    void writeTo(BinaryWriter output) {
      output.writeString(memberId).writeString(packageId);
    }

    static HeldPackage readFrom(BinaryReader input) {
      return new HeldPackage(input.readString(), input.readString());
    }
  }

  public static SyncRequest parse(Body.Format format, byte[] content) {
    return switch (format) {
      case JSON -> Json.parse(content, SyncRequest.class);
      case COMPACT -> CompactSync.parseRequest(content);
      case CONDENSED -> {
        var input = new BinaryReader(content);
        yield new SyncRequest(
            input.readList(Action::readFrom),
            input.readList(HeldPackage::readFrom),
            input.readNullableString(),
            List.of());
      }
    };
  }

  public Body toCondensedBody() {
    if (!cited.isEmpty()) {
      throw new IllegalStateException("the condensed format has no cited packages");
    }
    return Body.of(
            Body.Format.CONDENSED,
            new BinaryWriter()
                .writeList(actions, Action::writeTo)
                .writeList(held, HeldPackage::writeTo)
                .writeString(packages)
                .toByteArray())
        .compress();
  }

  public boolean isUploadOnly() {
    return "none".equals(packages);
  }
}
