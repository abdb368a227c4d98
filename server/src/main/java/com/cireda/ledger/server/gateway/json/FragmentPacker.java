package com.cireda.ledger.server.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks fragments by interning the text between their values. That text has nearly all the
 * quotes, so it is also escaped only once (journal/compact-sync.md). Thread-safe.
 *
 * <p>A packed fragment alternates a separator's index in two bytes and a value. A value is a length
 * byte and text that needs no escape, or {@link #REPEATED}, or {@link #GENERAL} with a length in
 * four bytes and any text.
 */
public final class FragmentPacker {
  private static final byte REPEATED = -1;
  private static final byte GENERAL = -2;

  private final Set<String> internedFields;
  private final InternTable<TextFragment> separators = new InternTable<>(TextFragment::new);

  /** The values of {@code internedFields} are few, and count as separators. */
  public FragmentPacker(Set<String> internedFields) {
    this.internedFields = internedFields;
  }

  /** {@code json} is a result of {@link JsonFragment#renderBytes}. */
  public byte[] packFragment(byte[] json) {
    // Latin-1 maps each byte to one character, so indexes into the text are indexes into json.
    String text = new String(json, ISO_8859_1);
    ByteBuffer packed = ByteBuffer.allocate(3 * json.length + 16);
    String previousValue = "";
    int packedThrough = 0;
    for (int start = text.indexOf('"'), end; start >= 0; start = text.indexOf('"', end + 1)) {
      end = findStringEnd(json, start + 1);
      int valueStart = end + 2;
      if (!text.startsWith(":", end + 1)
          || internedFields.contains(text.substring(start + 1, end))) {
        continue;
      }
      if (json[valueStart] == '"') {
        end = findStringEnd(json, ++valueStart);
      } else if (isDigit(json[valueStart])) {
        end = findNumberEnd(json, valueStart);
      } else {
        continue;
      }
      short separatorIndex = separators.internRange(json, packedThrough, valueStart);
      String value =
          text.substring(separatorIndex == InternTable.NONE ? packedThrough : valueStart, end);
      putValue(packed.putShort(separatorIndex), value, previousValue);
      previousValue = value;
      packedThrough = end;
    }
    String tail = text.substring(packedThrough);
    short separatorIndex = separators.internRange(json, packedThrough, json.length);
    putValue(
        packed.putShort(separatorIndex),
        separatorIndex == InternTable.NONE ? tail : "",
        previousValue);
    return Arrays.copyOf(packed.array(), packed.position());
  }

  /** Returns a view of a result of this object's {@link #packFragment}. */
  public JsonFragment unpackFragment(byte[] packed) {
    return (plain, escaped) -> writeFragment(packed, plain, escaped);
  }

  private void writeFragment(byte[] packed, OutputBuffer plain, @Nullable OutputBuffer escaped) {
    int valueStart = 0;
    int valueLength = 0;
    for (int offset = 0; offset < packed.length; ) {
      separators
          .getValue((packed[offset] << 8) | (packed[offset + 1] & 0xff))
          .writeTo(plain, escaped);
      byte header = packed[offset + 2];
      offset += 3;
      if (header != REPEATED) {
        valueLength = header == GENERAL ? ByteBuffer.wrap(packed).getInt(offset) : header;
        valueStart = header == GENERAL ? offset + Integer.BYTES : offset;
        offset = valueStart + valueLength;
      }
      plain.appendBytes(packed, valueStart, valueLength);
      if (escaped != null && header == GENERAL) {
        escaped.writeEscaped(packed, valueStart, valueLength);
      } else if (escaped != null) {
        escaped.appendBytes(packed, valueStart, valueLength);
      }
    }
  }

  private static void putValue(ByteBuffer packed, String value, String previousValue) {
    if (value.length() > Byte.MAX_VALUE || value.indexOf('"') >= 0 || value.indexOf('\\') >= 0) {
      packed.put(GENERAL).putInt(value.length()).put(value.getBytes(ISO_8859_1));
    } else if (value.equals(previousValue)) {
      packed.put(REPEATED);
    } else {
      packed.put((byte) value.length()).put(value.getBytes(ISO_8859_1));
    }
  }

  private static int findStringEnd(byte[] json, int start) {
    int index = start;
    while (json[index] != '"') {
      index += json[index] == '\\' ? 2 : 1;
    }
    return index;
  }

  private static int findNumberEnd(byte[] json, int start) {
    int index = start;
    while (index < json.length && (isDigit(json[index]) || json[index] == '.')) {
      index++;
    }
    return index;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }
}
