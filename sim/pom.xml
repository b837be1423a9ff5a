<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tessera-sim</artifactId>
  <description>Deterministic simulation of the store and the cluster</description>

  <properties>
    <!-- Enough to run a seed on each of 32 cores. -->
    <test.heap>16g</test.heap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>tessera</groupId>
      <artifactId>tessera-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>tessera</groupId>
      <artifactId>tessera-verify</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <!-- Two rules lie outside the simulation, and are weakened under their own modules' tests. -->
    <dependency>
      <groupId>tessera</groupId>
      <artifactId>tessera-server</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <includes>
                <include>tessera:tessera-index</include>
                <include>tessera:tessera-store</include>
                <include>tessera:tessera-cluster</include>
                <include>tessera:tessera-client</include>
                <include>tessera:tessera-verify</include>
                <include>tessera:tessera-server:*:jar:test</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
