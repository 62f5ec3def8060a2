package io.causalkv.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final InetAddress FIRST = NetUtil.createInetAddressFromIpAddressString("127.0.0.1");
    private static final InetAddress SECOND = NetUtil.createInetAddressFromIpAddressString("127.0.0.2");

    private final Map<String, CompletableFuture<List<InetAddress>>> answersByHost = new ConcurrentHashMap<>();
    private final CompletableFuture<List<InetAddress>> delayedAnswer = new CompletableFuture<>();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private HostResolver resolver = new HostResolver(this::lookUpHost, TimeUnit.HOURS.toMillis(1));

    @AfterEach
    void releaseLookups() {
        delayedAnswer.complete(List.of(SECOND));
    }

    @Test
    void resolvesANameWhileManyOthersBlock() throws Exception {
        for (int index = 0; index < 100; index++) {
            answersByHost.put("dead" + index, delayedAnswer);
            assertThat(resolver.resolveHost("dead" + index)).isNotDone();
        }
        setAddresses(FIRST);

        assertThat(resolveHost()).containsExactly(FIRST);
    }

    @Test
    void mergesConcurrentLookupsOfAName() throws Exception {
        answersByHost.put("host", delayedAnswer);
        var first = resolver.resolveHost("host");
        var second = resolver.resolveHost("host");
        releaseLookups();

        assertThat(first.get()).isEqualTo(second.get()).containsExactly(SECOND);
        assertThat(lookupCount).hasValue(1);
    }

    @Test
    void keepsTheKnownAddressesAfterAFailedLookup() throws Exception {
        assertThatThrownBy(this::resolveHost).hasCauseInstanceOf(UnknownHostException.class);
        setAddresses(FIRST);
        resolveHost();
        answersByHost.clear();

        assertThat(resolveHost()).containsExactly(FIRST);
    }

    @Test
    void returnsTheKnownAddressesWhileALookupBlocks() throws Exception {
        resolver = new HostResolver(this::lookUpHost, 1);
        setAddresses(FIRST);
        resolveHost();
        answersByHost.put("host", delayedAnswer);

        assertThat(resolveHost()).containsExactly(FIRST);
        assertThat(resolver.resolveHost("host")).isCompletedWithValue(List.of(FIRST));
    }

    @Test
    void followsChangedAddressesButNotTheirRotation() throws Exception {
        setAddresses(FIRST, SECOND);
        resolveHost();
        setAddresses(SECOND, FIRST);
        assertThat(resolveHost()).containsExactly(FIRST, SECOND);

        setAddresses(SECOND);
        assertThat(resolveHost()).containsExactly(SECOND);
    }

    private void setAddresses(InetAddress... addresses) {
        answersByHost.put("host", CompletableFuture.completedFuture(List.of(addresses)));
    }

    private List<InetAddress> resolveHost() throws Exception {
        return resolver.resolveHost("host").get(1, TimeUnit.MINUTES);
    }

    private InetAddress[] lookUpHost(String host) throws UnknownHostException {
        lookupCount.incrementAndGet();
        CompletableFuture<List<InetAddress>> answer = answersByHost.get(host);
        if (answer == null) {
            throw new UnknownHostException(host);
        }
        return answer.join().toArray(InetAddress[]::new);
    }
}
