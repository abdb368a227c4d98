# Listener sessions limit the watermark

**Problem.** A sender that asks for no acknowledgement counts a message as delivered once it is written. A model reviewer killed a listener with 300 such results in its
socket: 298 were lost, and the next `ZWM` was accepted (K8). Four earlier fixes made a watermark wait for other connections or for the spool, and each missed a case:
another listener, another machine, the 65th connection, an HTTP heartbeat (LE1, LH3, TG1, LE8).

**Decision.** A listener registers a session before it binds its port. The catalog keeps the watermark at or below each session's `drainedThrough`. The listener reads the
stated watermark twice a second; when it has risen, it waits until each socket has been empty between two frames, saves its spool, and confirms that value. A dead listener
therefore holds the watermark by doing nothing. No frame waits for another connection any more, so the deadlock rules are gone.

| Option | Why not |
|---|---|
| The listener reports a time of its own clock | It compares two machines' clocks, and writes log entries while nothing happens. |
| A lease that expires | A paused listener would lose it with unread messages. The 5-minute timeout only opens an item, and releases nothing. |
| A setting that allows unacknowledged senders, as the review proposed | Without it there is no session, so a kill before the first frame is read is still silent. It also holds the watermark of every working feed of 0.3.0. |
| Learn from earlier frames that senders acknowledge | One acknowledged heartbeat says nothing about the unread bytes. |

These were reasoned about, not built. The setting is therefore the inverse, `acknowledgedMllp`. The cost: by default, killing a listener needs a steward even if its senders all resend.

**Further losses found on the way.** After a clean stop, a sender's next write on its open connection succeeds and is lost, so a stop now sends FIN and reports a sender that does
not close. A reset discards the sender's buffer. A frame cut before MSH-15 was taken for one in original mode, and dropped. Each opens an item.

**Order (TG3).** A connection without acknowledgements is a delivery, whose id and offset are in the spool's file names. Acknowledged frames are one delivery per listener, because their sender
waits; a delivery per connection would dispute a sender that reconnects for each message.

**Mistakes.** The first commit never set the flag for a reset, and the catalog dropped the new settings. Their tests showed both.

**The last connections.** See [RD1](bugs/RD1-connection-during-a-stop.md).

**Messages in transit (TM1).** A `ZWM` on the connection of its messages is safe, because TCP orders it. One on another connection or over HTTP can pass messages in the
sender's buffer, until they arrive or a reset opens an item. A stalled link looks like an idle one, so a quiet period would only narrow the gap, and waiting for a further frame would stop the watermark of every idle sender.
That first analysis missed that keepalive probes do tell the two apart, given time:

| Option | Result |
|---|---|
| Write a byte, and wait for TCP to acknowledge it | Not built: a sender that never reads resets the connection when it closes, which discards its own unsent messages. |
| Compare MSH-7 of the next message with the watermark | Not built: a source may send a result long after its time. |
| **Wait for the connection's own `ZWM`, its close, or 4 minutes** | The fourth keepalive probe leaves 120 s after the last packet. If none is answered, the connection fails and an item holds the watermark. Otherwise the link worked by then, and the sender retransmits within 120 s. |

The wait is below the 5 minutes after which a session opens an item. It also applies to a connection without any message, whose first may be in transit. The costs: such a source's
watermark is 4 minutes older, and an outage fails its connection after 150 s instead of 300. No listener can detect a link that passes probes and drops data, a stall behind a tunnel that
answers the probes, or a connection whose handshake has not arrived: it receives exactly the packets of a sender that has sent nothing.

The tests of the waits now assert that the watermark is not effective before the messages are saved, instead of the order of commits.
