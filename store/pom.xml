<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>tessera-store</artifactId>
  <description>The log, manifests, snapshots, flushes, merges and recovery</description>

  <properties>
    <!-- With less, LargeRecordTest would meet the limit on indexing memory first. -->
    <test.heap>4g</test.heap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>tessera</groupId>
      <artifactId>tessera-index</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-cbor</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Shares SteppedLoop with the tests of verify. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <includes>
                <include>**/SteppedLoop*</include>
              </includes>
              <!-- Maven looks for this jar even in a build that skips the tests. -->
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <includes>
                <include>tessera:tessera-index</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
