package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.api.SyncReply;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A reply whose content a tablet stores.
 *
 * @param readCount the read marks that the request carried
 * @param downloadDeviceTime when the reply began, from which its packages age; null for an upload
 * @param isPartial whether it has no verdicts or notices, and only the packages of the partitions
 *     that serve
 */
record ReceivedReply(
    SyncReply body, int readCount, @Nullable Instant downloadDeviceTime, boolean isPartial) {}
