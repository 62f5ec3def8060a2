package io.causalkv.client.engine;

import io.causalkv.client.model.ClientHealth;
import io.causalkv.client.model.Failure;
import io.causalkv.core.map.Node;
import java.util.List;

/** Finds out whether the bound site is available now. An idle engine's last answer can be half a minute old. */
final class HealthCheck implements PolledTask {
    /** Long enough for a rebind, and below the default timeout of a Kubernetes probe. */
    private static final long TIMEOUT_MICROS = 900_000;

    private final Dispatcher dispatcher;
    private final Callback<ClientHealth> callback;
    private final long startMicros;
    private boolean finished;

    HealthCheck(Dispatcher dispatcher, Callback<ClientHealth> callback) {
        this.dispatcher = dispatcher;
        this.callback = callback;
        dispatcher.pings.recordUse();
        startMicros = dispatcher.host.getMonotonicMicros();
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void advanceTask() {
        if (finished) {
            return;
        }
        long nowMicros = dispatcher.host.getMonotonicMicros();
        ClientHealth health = describeHealth(nowMicros);
        finished =
                health.ready() || dispatcher.getTerminalFailure() != null || nowMicros - startMicros >= TIMEOUT_MICROS;
        if (finished) {
            callback.handleSuccess(health);
        } else {
            dispatcher.pings.requestPing();
        }
    }

    private ClientHealth describeHealth(long nowMicros) {
        SiteSelector selector = dispatcher.findSelector();
        Failure terminal = dispatcher.getTerminalFailure();
        if (selector == null || terminal != null) {
            return ClientHealth.createFailed(terminal == null ? dispatcher.discovery.describeFailure() : terminal);
        }
        Binding binding = selector.getCurrent();
        String siteName = binding.getSite().name();
        boolean ready = binding.getHealth() == Binding.Health.AVAILABLE
                && dispatcher.view.getAgeMicros(nowMicros) <= nowMicros - startMicros
                && dispatcher.view.isTimeAccurate(nowMicros - startMicros);
        Failure cause = binding.findMonitorFailure();
        List<Node> nodes = dispatcher.getMap().getNodes();
        return new ClientHealth(
                ready,
                siteName,
                ready
                        ? (int) nodes.stream()
                                .filter(node -> dispatcher.view.isLive(node.id()))
                                .count()
                        : 0,
                nodes.size(),
                ready
                        ? "site " + siteName + " is available"
                        : "no available site was found; site " + siteName + ": "
                                + (cause == null ? "its nodes are silent, starting or isolated" : cause.message()));
    }
}
