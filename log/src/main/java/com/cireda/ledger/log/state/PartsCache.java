package com.cireda.ledger.log.state;

import com.cireda.ledger.log.format.EntryFormat;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decompresses each committed entry once for all the tails that are reading it. The references are
 * weak, so a young collection copies none of the bytes.
 */
final class PartsCache {
  private static final int SLOT_COUNT = 1_024;

  private static final class Slot {
    private long index = -1;
    private WeakReference<ByteBuffer> parts = new WeakReference<>(null);
  }

  private final List<Slot> slots = Stream.generate(Slot::new).limit(SLOT_COUNT).toList();

  /** As {@link EntryFormat#extractParts}, for the committed entry at {@code index}. */
  ByteBuffer getParts(long index, ByteBuffer entry) {
    Slot slot = slots.get((int) (index % SLOT_COUNT));
    synchronized (slot) {
      ByteBuffer parts = slot.index == index ? slot.parts.get() : null;
      if (parts == null) {
        parts = EntryFormat.extractParts(entry);
        slot.index = index;
        slot.parts = new WeakReference<>(parts);
      }
      return parts;
    }
  }
}
