package com.cireda.ledger.feeds.hl7;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps Linux from completing new connections to a listening socket. Closing it would reset those
 * in its queue, whose senders may already have written and closed.
 */
final class SynFilter {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final int SO_ACCEPTCONN = 30;
  private static final int ADDRESS_SIZE_BYTES = 128;
  private static final int PORT_OFFSET = 2;
  private static final int INSTRUCTION_SIZE_BYTES = 8;

  /** Classic BPF on the TCP header: opcode, jump if true, jump if false, operand. */
  private static final int[][] PROGRAM = {
    {0x30, 0, 0, 13}, // Load the flags.
    {0x45, 0, 1, 0x02}, // Test SYN.
    {0x06, 0, 0, 0}, // Drop.
    {0x06, 0, 0, -1} // Accept.
  };

  private static final MethodHandle GET_NAME =
      findFunction("getsockname", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GET_OPTION =
      findFunction("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle SET_OPTION =
      findFunction("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);

  private SynFilter() {}

  /** Java exposes no descriptor, so this finds the process's listening socket by {@code port}. */
  static void attachFilter(int port) throws IOException {
    try (Arena arena = Arena.ofConfined();
        DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path entry : entries) {
        int descriptor = Integer.parseInt(entry.getFileName().toString());
        if (isListening(descriptor, port, arena)) {
          MemorySegment program = allocateProgram(arena);
          int size = (int) program.byteSize();
          if (callFunction(SET_OPTION, descriptor, SOL_SOCKET, SO_ATTACH_FILTER, program, size)) {
            return;
          }
        }
      }
    }
    throw new IOException("SO_ATTACH_FILTER failed for port " + port);
  }

  private static boolean isListening(int descriptor, int port, Arena arena) {
    MemorySegment value = arena.allocate(ADDRESS_SIZE_BYTES, Long.BYTES);
    MemorySegment optionSize = arena.allocateFrom(JAVA_INT, Integer.BYTES);
    return callFunction(GET_OPTION, descriptor, SOL_SOCKET, SO_ACCEPTCONN, value, optionSize)
        && value.get(JAVA_INT, 0) != 0
        && callFunction(
            GET_NAME, descriptor, value, arena.allocateFrom(JAVA_INT, ADDRESS_SIZE_BYTES))
        && value.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), PORT_OFFSET) == (short) port;
  }

  /** Returns a {@code struct sock_fprog}. */
  private static MemorySegment allocateProgram(Arena arena) {
    MemorySegment code = arena.allocate((long) PROGRAM.length * INSTRUCTION_SIZE_BYTES, Long.BYTES);
    ByteBuffer buffer = code.asByteBuffer().order(ByteOrder.nativeOrder());
    for (int[] instruction : PROGRAM) {
      buffer
          .putShort((short) instruction[0])
          .put((byte) instruction[1])
          .put((byte) instruction[2])
          .putInt(instruction[3]);
    }
    MemorySegment program = arena.allocate(ADDRESS, 2);
    program.set(JAVA_SHORT, 0, (short) PROGRAM.length);
    program.setAtIndex(ADDRESS, 1, code);
    return program;
  }

  /** Returns whether {@code function} returned 0. */
  private static boolean callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
