/** Durable writes and locks of files. */
@NullMarked
package com.cireda.ledger.io.file;

import org.jspecify.annotations.NullMarked;
