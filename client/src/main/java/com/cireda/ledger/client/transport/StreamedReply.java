package com.cireda.ledger.client.transport;

import java.io.InputStream;

/**
 * A successful reply whose body may still be arriving.
 *
 * @param body decompressed; a read throws {@link UnavailableException} where the connection failed
 */
public record StreamedReply(int status, InputStream body) {}
