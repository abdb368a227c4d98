/** What a device holds, has saved and must be told. */
@NullMarked
package com.cireda.ledger.service.devices;

import org.jspecify.annotations.NullMarked;
