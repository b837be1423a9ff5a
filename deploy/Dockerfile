# Build it at the top of an unpacked release: docker build -f deploy/Dockerfile -t tessera:0.7.0 .
FROM eclipse-temurin:25-jdk
COPY bin /opt/tessera/bin
COPY lib /opt/tessera/lib
RUN ln -s /opt/tessera/bin/tessera /usr/local/bin/tessera && install -d -o 10001 -g 10001 /var/lib/tessera
USER 10001:10001
EXPOSE 7400 7401 7500 7501 7502
ENTRYPOINT ["/opt/tessera/bin/tessera"]
CMD ["--help"]
