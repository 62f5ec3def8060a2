# Build from the root of an unpacked distribution: docker build -f packaging/Dockerfile -t causalkv .
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 10001 causalkv && install -d -o causalkv -g root -m 770 /var/lib/causalkv
COPY bin /opt/causalkv/bin
COPY lib /opt/causalkv/lib
COPY workloads /opt/causalkv/workloads
RUN /opt/causalkv/bin/causalkv create-aot-cache

USER 10001
VOLUME /var/lib/causalkv
# Native protocol and peers, Redis protocol, HTTP, control plane.
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["/opt/causalkv/bin/causalkv"]
CMD ["node", "--config", "/etc/causalkv/node.yaml"]
