package io.causalkv.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminRegistryTest {
    @Test
    void boundsThePayloadsOfRunningCommands() {
        var registry = new AdminRegistry(Runnable::run);
        var result = new CompletableFuture<byte[]>();
        registry.registerCommand("slow", _ -> result);
        List<Reply> replies = new ArrayList<>();
        byte[] payload = new byte[15 << 20];

        registry.handleRequest(new Request.Admin(1, "slow", payload), Principal.UNRESTRICTED, replies::add);
        registry.handleRequest(new Request.Admin(2, "slow", payload), Principal.UNRESTRICTED, replies::add);

        assertThat(replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));

        replies.clear();
        result.complete(new byte[0]);
        registry.handleRequest(new Request.Admin(3, "slow", payload), Principal.UNRESTRICTED, replies::add);

        assertThat(replies).hasSize(2).hasOnlyElementsOfType(Reply.AdminResult.class);
    }
}
