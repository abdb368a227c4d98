package com.cireda.ledger.log.raft;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

/** Works around two defects in closing a Ratis 3.3 log, neither of which its API can reach. */
final class LogShutdown {
  private LogShutdown() {}

  static void prepareForClose(RaftLog log) {
    try {
      // Ratis joins this thread while holding the write lock, for which the thread may be waiting.
      ((AwaitToRun) getField(log, "cacheEviction").get(log)).close();
      // Ratis frees this buffer after three seconds, even if a stalled worker will still write to
      // it. It gets a substitute to free, and the garbage collector frees the original.
      Object worker = getField(log, "fileLogWorker").get(log);
      getField(worker, "writeBuffer").set(worker, ByteBuffer.allocateDirect(1));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis lacks an expected field", e);
    }
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
