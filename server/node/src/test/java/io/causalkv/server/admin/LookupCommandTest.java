package io.causalkv.server.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class LookupCommandTest {
    @Test
    void refusesTooManyKeysBeforeDecodingThem() {
        ByteBuf payload = Unpooled.buffer();
        Fields.writeVarLong(payload, 2000);
        payload.writeZero(2000);

        assertThatThrownBy(() -> new LookupCommand(null, null)
                        .checkAccess(Principal.UNRESTRICTED, ByteBufUtil.getBytes(payload)))
                .hasMessageContaining("lookup has 2000 keys");
    }
}
